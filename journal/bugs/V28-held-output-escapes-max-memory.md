# V28. Output for terminals that could not be reached escaped `max_memory`

Status: fixed

**Found by** an independent test of the operator's tools and the store, by a model that had not written them.

**How it showed.** With a budget of 8 MiB, a broadcast to 20 such terminals took 217 MiB.

**Cause.** Since the fix of S13, no output counted while a session had no socket, and that can now last 15 minutes.

**Fix.** Only the output that was loaded is left out, until the session has resumed.

**Test.** `test_output_for_a_terminal_that_is_away_counts_against_the_budget` in `tests/server/test_absent_peers.py`, which failed without the fix.

**Cost.** Eight bytes for each session.
