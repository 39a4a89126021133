# AK3. A schedule of the engine's simulation ends with an unfit release

Status: fixed

**Found by** a run of fresh schedules of the engine's simulation.

**How it shows.** Seed 37061018219 fails with `a callback threw for 4 stored sessions and succeeded for 3, so this release seems unfit`.

**Cause.** That verdict was the one which the manual promises, and the simulation had no case for it.

**Fix.** The verdict has its own type, `UnfitRelease`. The checker counts the sessions that threw and those that were served, and fails the schedule unless they bear it out. The process then restarts, and all other checks apply.

**Test.** `engine.unfit_release` runs that seed.
