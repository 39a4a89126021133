# BF2. After a restart, unpausing does not offer the request that waits

Status: fixed

**Found by** an independent test of the engine's turns, by a model that had not written them.

**How it shows.** A handler serves one request of a terminal at a time. It notes that in the state, pauses, and calls `pause_input(false)` with the issuer's answer. Its `on_input` takes nothing while a request is open. A terminal sent two requests, both were acknowledged, and the program was killed while the first was open. After the answer, the second was never offered again, and it left no row when the terminal hung up, in 3 of 3 runs. Without the kill it is served. It is a regression from the fix of [EN6](EN6-half-a-request-spins-a-worker.md): 5c613f5 served it in 2 of 2 runs.

**Cause.** By reading: a restart unpauses and offers the input, which the handler declines. `Slot::pause` now renews the input only if this process had paused it, so the later `pause_input(false)` does nothing. `connection.hpp` still says "Unpausing offers the unconsumed input again". A program would have to pause again after each restart, which 0.5.0 did not need.

**Fix.** A process cannot know whether an inherited session was paused, so its first unpausing always offers the input. `Turns.UnpausingOffersTheInputAlthoughAnEarlierProcessPausedIt` failed without that. Offering it at every unpausing, as 0.5.0 did, would let two sessions with half a request each keep a core busy.

**Test.** `unpause_after_restart_offers_nothing.py`.
