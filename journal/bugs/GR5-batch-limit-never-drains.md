# GR5. A reader of records with a limit on each call never caught up

Status: fixed

**Found by** a trial of public reports of faults in the field, by a model that had not written the code.

**How it showed.** `on_records` took ten records in a call, at no cost, and 3,000 a second came. It got 1,585 to 1,809 a second, and the backlog grew without end (3 runs).

**Cause.** `Engine::finish_records` paused for 5 ms after any call that left a record, which allows 200 calls a second.

**Fix.** It pauses only if the reader took none. A reader still gets one call in a turn, so sessions are served in between. ([A long turn now has more](../cost-of-a-request.md#overload).)

**Test.** `Records.AreOfferedAgainAtOnceUnlessTheReaderTookNone` in `tests/engine/flow_test.cpp`.

**Cost.** A back end that is full gets one more call before the pause.
