# X6. A mistaken start's hold time delayed every stored row

Status: fixed

**Found by** an independent test of the fixes in the server layer, by a model that had not written them.

**How it showed.** A start for a service with a hold time of an hour accepted one connection, and was rolled back. No stored row then fell due in 70 s.

**Cause.** Since the fix of [F8](F8-due-row-misses-kept-session.md), rows wait for the hold time of the last opening's service. A rollback looks just like a mistaken start.

**Fix.** Under another service they wait at most a minute, or that service's own hold time if it is longer.

**Test.** `test_a_mistaken_starts_long_hold_time_delays_rows_for_a_minute_at_most` in `tests/server/test_unjudged.py` reads the wait from the store, and fails on the source from before the fix.

**Cost.** Rows are still up to a minute late after such a rollback. After a mistaken start that outlasts that wait, the sessions that its rows have missed are reset.
