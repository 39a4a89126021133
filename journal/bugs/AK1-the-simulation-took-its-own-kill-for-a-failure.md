# AK1. The engine's simulation can take its own kill for a failure

Status: fixed

**Found by** a run of fresh schedules of the engine's simulation, on a version of the engine that was never released.

**How it shows.** The schedule fails with `sync the store: Input/output error`.

**Cause.** The simulation kills a process by making its disk fail, and lets it finish the turn. If an erasure meets that disk, the store rightly reports the error within the turn, which the schedule did not expect.

**Fix.** That error ends the process, like the kill that it stands for. Any other still fails the schedule.

**Test.** There is none. The schedule of 0.5.0 has the same gap, but the seed that showed it, 37060455996, takes another course there and passes.
