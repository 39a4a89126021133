# KB6. A drain can end a session that is owed an answer

Status: partly fixed

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. That reading did not reproduce it.

**How it shows.** A drain can send its FIN before a second pipelined answer, and a request that crosses the FIN is carried out unanswered.

**Cause.** The drain took any output for the answer to all earlier input. It also overlooked a step that had already reserved the session for a send.

**Fix.** The engine counts each session's messages against its answers, as [the drain's design](../drain.md#between-messages) describes, and the drain waits for a step that has reserved the session.
A successor does not know the count, so it waits 30 s if the store has due rows or the session gets a late answer. Whatever is still sent after the FIN is shown to the closing event, and a handler's is kept as rows.

A reply in the request's own transaction used to count as its answer. If that transaction also sends to an upstream, one more answer is now waited for, in the same way as in [BZ2](BZ2-drain-counts-calls-of-on-input.md).

**What was tried or rejected.** Leaving a request that crosses the FIN unacknowledged would break the promise that it is handled, which [OP4](OP4-cancelled-drain-drops-requests.md) tests.
Waiting for 30 s of silence needs no count, but would never close a busy terminal. Counting each `send()` would take a header and its body for two answers.

**What is left.** A request can always cross the FIN, since the terminal may write it while the FIN is on its way. An answer is also too late if it takes over 30 s, or if other output, such as an interim reply that comes later, has been counted in its place.
Only the program could tell those apart. A program on Streams still has the old guess.

**Tests.** `test_a_drain_waits_for_the_second_of_two_late_answers` in `tests/python/test_drain.py` failed before. `tests/engine/requests_test.cpp` has the rules, and `Closes.KeepAnAnswerThatFollowedADrainsFin` the rows.

**Cost.** A session takes 56 more bytes. A terminal that gets late answers, also sends differing messages that get none, and never pauses for 30 s is no longer closed. One whose messages are both answered at once and forwarded is not closed in the first 30 s of such traffic. If any stays, the command fails, and says how many are left.
