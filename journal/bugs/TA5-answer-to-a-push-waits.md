# TA5. A terminal's answer to a push waited behind its own open request

Status: fixed

**Found by** [an independent test](../reports/back-ends-and-the-gateway.md). No release had this bug.

**How it shows.** The server asked for a PIN before it replied to a payment. The terminal's answer, which matches `no_reply`, did not reach it until `timeout_ms` had passed. The payment was then kept as doubtful.

**Cause.** A message with no reply waits its turn as a request does.

**Fix.** A dialect that has both `pushes` and `no_reply` takes two steps of a terminal at a time. The second is written at once if it has no reply and a push has come, and otherwise waits in the front. A step's state may be out of date by then, so a begun step sets that, in the same batch.

**What is left.** An answer still waits if a second request lies between it and the open one.

**Test.** `test_a_server_may_ask_the_terminal_before_it_replies`, and `tests/finds/front/answer_to_a_push_waits.py`.
