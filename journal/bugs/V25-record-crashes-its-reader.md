# V25. One record that crashed `on_records` lost every session of its store

Status: partly fixed

**Found by** an independent test of the operator's tools and the store, by a model that had not written them.

**How it showed.** The worker died about 165 times in 20 s, and the other terminals were reset when their hold time ended.

**Cause.** Crashes were counted for sessions and due rows, but not for records, which are offered in the first turn.

**Fix.** They are counted for the position in the records. After three, the reader waits a minute. Since 0.5.0 the next start tries once more at once, because a mended release got its records a minute late. The record is never skipped.

**Test.** `test_a_record_that_keeps_crashing_its_reader_stops_no_session` in `tests/server/test_blame.py`, which failed without the fix.

**What is left.** The worker still dies until the program is mended, after pauses that double. [F7](F7-due-row-crashes-for-ever.md) says why that cannot end sooner.

An operator can end it with `holdfast set-aside discard`, which keeps the record for a person ([US3](US3-culprit-cannot-be-stopped.md)).

**Test of what is left.** [`left/deadly_event_crashes_the_worker_again.py`](../../tests/finds/left/deadly_event_crashes_the_worker_again.py) with `WHAT=record` sees the next death, a minute later, and is expected to fail.
