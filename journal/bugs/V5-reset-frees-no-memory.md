# V5. A reset for `max_memory` freed nothing while the backlog was full

Status: fixed

**Found by** an independent test of the operator's tools and the store, by a model that had not written them.

**How it showed.** With 8 MiB allowed, 373 of 400 sessions were reset, and memory still grew by 145 MiB.

**Cause.** An ended session's input is owed to the handler and waited for the back end, but was no longer counted.

**Fix.** Such input is counted. When its session is chosen to free memory, the input is handed over at once.
Memory then grew by 38 MiB with 400 terminals and by 40 MiB with 1,200, so it is bounded. That is still over the finder's limit of four times 8 MiB. I take the rest for
records that wait in the two logs, which is a fixed amount, but did not measure it.

**Test.** `test_a_session_that_is_reset_for_memory_frees_it_while_the_backlog_is_full` in `tests/server/test_limits_and_endings.py`. It fails on the source from before the fix.

**Cost.** The records on disk can pass `max_record_backlog` by that input. New sessions are not read meanwhile, so this is bounded.
