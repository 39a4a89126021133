# TA4. After a terminal's FIN, the TCP server lost messages that have no reply

Status: open

**Found by** [an independent test](../reports/back-ends-and-the-gateway.md). No release had this bug.

**How it shows.** A terminal sent 2,000 messages that match `no_reply`, and then a FIN, and went on reading. The server was slower, and pushed a notice after every hundredth. It got 320 of them in one run and 143 in another. Nothing had crashed, all had been acknowledged, and there was no row and no line in the log. Without the pushes it got all.

**Cause.** The front seems to close the link while its socket still has output, so that the next push draws a RST. The code was not read.

**Test.** `tests/finds/front/half_close_loses_one_way_messages.py`.
