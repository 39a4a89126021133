# BZ2. A drain cuts off an answer if one call of `on_input` takes two messages

Status: fixed

**Found by** an independent test of the operator's tools, units, packages and alerts at ef6499bb, by a model that had not written them.

**Kind and promise.** A lost answer in plain use, with no fault. The manual says that a drain "waits until each message has had an answer", and the changelog that it "no longer ends a session that has a second answer due". It is the trigger of KB6, whose fix misses this kind of handler.

**How it shows.** A handler's `on_input` takes all complete lines, as the first example of `docs/server.md` does, and passes each payment to an upstream. Each of 20 terminals writes two payments at once, and the host is drained. The issuer approves the first after 1 s and the second after 3 s.
All 20 terminals got their FIN with no answer to the second payment, which was approved, and `holdfast drain` succeeded. If a terminal writes an echo test and one payment instead (`HOW=echo`), the FIN comes at once, again for 20 of 20. Each variant did so in 3 of 3 runs.
No row was kept, since the handler looks at `can_send` before it sends.

**Control.** If the handler takes one line in each call, all 20 get every answer, in both variants (one run each). 0.5.0 also cuts the answers off (one run).

**Cause.** `Engine::count_requests()` counts one request for each transaction, and a call of `on_input` is one transaction however much it consumes. If that call has also sent anything to its own session, the function returns through `note_prompt_output()`, and forgets that it has passed something on to another.

**Script.** `drain_cuts_off_pipelined_answers.py`.

**Fix.** A call of `on_input` counts as many requests as it has sent messages to upstreams or put due rows, whichever is more, even if it has also answered something.
That may be too many, as for a header and a body. So the further ones are counted apart, as heartbeats are, and start the wait only once until they have all been answered.

**What was rejected.** A full wait of 30 s for each such call would never close a busy terminal.

**What it does not cover.** Several requests that are passed on in one `send()`, or to another thread, still count as one. That belongs to [KB6](KB6-drain-guesses-the-end.md).

**Test.** `Requests.OneCallOfAHandlerMayTakeSeveral` in `tests/engine/requests_test.cpp` failed before.

**Cost.** A session takes 24 more bytes. One whose input is both answered at once and passed on is not closed in the first 30 s of such traffic.
