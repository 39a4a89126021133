# U82. A locked database or a bad release reset each waiting stream in turn

Status: fixed

**Found by** an independent test of the clients, by a model that had not written them.

**How it showed.** The manual's loop writes a posting before it takes the snapshot. With SQLite locked for 15 s, and the program restarted at each
failure, five of five ordinary terminals were reset as `crashes_application`. A release with a wrong table name did the same. So did 0.3.0.

**Cause.** The fix of [Y22](Y22-outage-blames-a-batch.md) covered deaths during a save. Twelve deaths while a stream was being handled still reset it, with nothing
to show that any message could have succeeded.

**First fixes.** Such deaths came to set a stream aside, as those in a save do, until another stream had consumed something. That caused [Y82](Y82-bad-answer-stops-the-gateway.md) and [Y86](Y86-bad-answers-on-several-links.md), whose fixes reset up to three suspects
after all. No count can tell the two cases apart, since both show a few handlers that fail and no other stream that succeeds.

**Fix.** Time tells them apart. The strikes that used to reset a session now only convict it (`src/client/conviction.hpp`). The time of that takes the place of the count in its version record, and so outlives the process.
Its tries come after pauses that double from 1 s up to a minute, and the first success of another stream ends one pause. Only a death after 15 minutes resets it, or after an hour while over three streams fail and none succeeds.
An outage that lasts longer than that, and ends the process in a handler, still costs the sessions that wait.

**Tests.** `test_a_database_that_stays_down_does_not_cost_the_few_busy_sessions` in `tests/python/test_blame.py` was an expected failure, and passes. `tests/client/conviction_test.cpp` bounds the time and the deaths.
The tests that expected an early reset now move the recorded time back, and then expect it.

**Cost.** A bad message ends the process about 22 more times, and keeps its session and its address waiting for 15 minutes. A bad answer on an upstream's link stops that link for as long, unless an operator resets it.
