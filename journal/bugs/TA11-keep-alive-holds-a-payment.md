# TA11. An ISO 8583 keep-alive held the next payment back

Status: fixed

**Found by** [an independent test](../reports/back-ends-and-the-gateway.md). No release had this bug.

**How it shows.** With `protocol = "iso8583"`, a terminal sent a length of zero and then a payment. The server ignored the former, so the payment waited for `timeout_ms`, and the keep-alive was kept as doubtful.

**Cause.** The preset takes an empty message for a request.

**Fix.** In the preset, an empty message from a terminal has no reply, and one from the server is a push.

**Test.** `Presets.Iso8583TellsRequestsFromResponsesAndSignOnsFromEchoTests`, and `tests/finds/front/keep_alive_holds_a_payment.py`.
