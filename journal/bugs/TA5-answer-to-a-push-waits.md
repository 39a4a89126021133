# TA5. A terminal's answer to a push waited behind its own open request

Status: open

**Found by** [an independent test](../reports/back-ends-and-the-gateway.md). No release had this bug.

**How it shows.** The server asked for a PIN before it replied to a payment. The terminal's answer, which matches `no_reply`, did not reach it until `timeout_ms` had passed. The payment was then kept as doubtful.

**Cause.** A message with no reply waits its turn as a request does.

**Test.** `tests/finds/front/answer_to_a_push_waits.py`.
