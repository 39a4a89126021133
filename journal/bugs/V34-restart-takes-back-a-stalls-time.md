# V34. A restart took back the time that a stall had given a timer

Status: fixed

**Found by** an independent test of the operator's tools and the store, by a model that had not written them.

**How it showed.** A timer of 8 s was set with a question while the disk was full for 10 s. After a restart it ran 1.3 s after the question had left.

**Cause.** The deadline was moved only in memory. The same held for due rows.

**Fix.** The new deadline goes into the next batch. A crash before that is durable still finds the old one, and then waits the usual second.

**Test.** `test_a_deadline_keeps_what_a_stall_gave_it_across_a_restart` in `tests/server/test_stalls.py`, which failed without the fix.

**Cost.** One more entry for each deadline that is set in a stall.
