# KB10. A schedule of the engine's simulation ends with the store's read error

Status: fixed

**Found by** a run of fresh schedules of the engine's simulation.

**How it shows.** Seed 5107134 fails with `read the store: Input/output error`.

**Cause.** The schedule had made the disk's reads fail, and expected the process to die of that only within a turn. But asking when the process is next due can read records too. The product was not at fault.

**Fix.** That error ends the process there as well, and still fails the schedule at any time when reads should work.

**The seven requests.** The same entry on the list of known bugs had seven requests that got no outcome after a kill in [another test](../experiments/chains/README.md). That test notes a request as handled before its commit.
Its checker now also asks whether such a request left any trace. Twelve kills each of handlers and of steps gave 19 such requests in 36,021. Every one was unacknowledged when its terminal reset the connection, and had no reply, no record and no copy at the issuer.
So each was never committed and never sent again, which breaks no promise. The record of the first seven was not kept, so they are explained only by their likeness to these.

**Test.** `engine.unreadable_records` runs that seed.
