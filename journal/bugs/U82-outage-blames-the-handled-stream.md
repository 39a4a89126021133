# U82. A locked database or a bad release reset each waiting stream in turn

Status: partly fixed

**Found by** an independent test of the clients, by a model that had not written them.

**How it showed.** The manual's loop writes a posting before it takes the snapshot. With SQLite locked for 15 s, and the program restarted at each
failure, five of five ordinary terminals were reset as `crashes_application`. A release with a wrong table name did the same. So did 0.3.0.

**Cause.** The fix of [Y22](Y22-outage-blames-a-batch.md) covered deaths during a save. Twelve deaths while a stream was being handled still reset it, with nothing
to show that any message could have succeeded.

**Fix.** They now set it aside as those in a save do, and its last try comes once another stream has consumed something. Three faults of the working
thread's own, such as SIGSEGV, still reset it at once.

There is one exception, for a stream that the dying process has itself saved. A successor clears the mark of a stream whose row is from its predecessor, since
that save may have consumed the message. A program that saves before it handles would thus never have been rid of a bad message, so its twelfth death counts as before.

**What is left.** If at most three streams have a request at one time ([Y105](Y105-requests-trickle-in-an-outage.md)), they are still reset, one death and up to 10 s later than before. Sparing them
caused [Y82](Y82-bad-answer-stops-the-gateway.md) and [Y86](Y86-bad-answers-on-several-links.md). The library sees the same in both cases: a few handlers that fail, and no other stream that consumes anything.
`test_a_database_that_stays_down_does_not_cost_the_few_busy_sessions` is expected to fail.

**Tests.** In `tests/python/test_blame.py`, the handler's case of `test_a_database_that_stays_down_costs_no_session_and_no_wait_after_it` failed before.
`test_a_program_that_saves_before_it_handles_is_rid_of_a_bad_message_too` guards the exception. Two tests expected the reset after twelve deaths with no other
traffic. They now expect the wait, and then the reset after one more death.

**Cost.** A message that makes a handler throw is reset after 13 deaths and not 12, and up to 10 s later.
