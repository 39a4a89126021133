# CE1. A window stays shut after a table loss under a frozen Stream program

Status: open

**Found by** an independent search for the causes of bugs in the engine, by a model that had not written it.

**How it shows.** After a table loss under a frozen Stream program, a terminal's window can stay shut after its reply.
It was still zero 6 s after the reply in 3 of 6 runs.

**Cause.** `adopt` takes the commit that `zero_retrying` is waiting for.

**To try.** Let the adoption end that wait too. A prototype did so in 6 of 6 runs.

**Test.** There is none.
