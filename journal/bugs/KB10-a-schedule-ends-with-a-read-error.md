# KB10. A schedule of the engine's simulation ends with the store's read error

Status: partly fixed

**Found by** a run of fresh schedules of the engine's simulation.

**How it shows.** Seed 5107134 fails with `read the store: Input/output error`.

**Cause.** The schedule had made the disk's reads fail, and expected the process to die of that only within a turn. But asking when the process is next due can read records too. The product was not at fault.

**Fix.** That error ends the process there as well, and still fails the schedule at any time when reads should work.

**What is left.** The same entry on the list of known bugs had seven requests that got no outcome after a kill in another test. Those have not been traced.

**Test.** `engine.unreadable_records` runs that seed.
