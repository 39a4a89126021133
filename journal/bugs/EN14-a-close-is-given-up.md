# EN14. A closed step that is given up loses the list of what its peer never got

Status: fixed

**Found by** an independent test of the engine, by a model that had not written it.

**How it shows.** A switch reverses an undelivered approval in the closed step. After six crashes in that step, or exceptions during 20 s without its database, the step never came again. No row had the approval, although the log said so.

**Cause.** The engine treated a close like any other event of a session. Giving an event up means resetting the session so that its close can settle it, and for the close itself that left only forgetting the session.

**Fix.** A session that the program has heard of leaves the store only with a committed close, unless [the store is stale](../../docs/server.md#a-refused-store). A deadly close is set aside for as long as it takes, like a due row.

**What was tried or rejected.** Rows could have kept the list and the state, but then a person would have to do what a mended release does by itself.

That first fix left a mended release waiting 16 minutes for the close. The cure of [EN7](EN7-blame-counts-deaths.md) ended that wait, and both scripts hold.

**Test.** `Endings.ACloseThatKeepsCrashingIsThereForAMendedRelease` in `tests/engine/endings_test.cpp`.

**Cost.** A close that is never mended crashes the process after each of its pauses.
