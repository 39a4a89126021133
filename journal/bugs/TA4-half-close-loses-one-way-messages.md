# TA4. After a terminal's FIN, the TCP server lost messages that have no reply

Status: fixed

**Found by** [an independent test](../reports/back-ends-and-the-gateway.md). No release had this bug.

**How it shows.** A terminal sent 2,000 messages that match `no_reply`, and then a FIN, and went on reading. The server was slower, and pushed a notice after every hundredth. It got 320 of them in one run and 143 in another. Nothing had crashed, all had been acknowledged, and there was no row and no line in the log. Without the pushes it got all.

**Cause.** Once the terminal had gone, the front closed its link. The server's next push drew a RST, and the socket gave up the output that it still had.

**Fix.** If a message with no reply was the last on a link, that gets a FIN and is read to its end, for at most `timeout_ms`.

**Test.** `test_a_push_does_not_cut_off_the_last_messages_on_a_link`, and `tests/finds/front/half_close_loses_one_way_messages.py`.
