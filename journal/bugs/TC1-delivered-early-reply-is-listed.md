# TC1. An early reply that its terminal has acknowledged is listed as undelivered

Status: fixed

**Found by** [an independent test](../reports/early-replies-shelves-and-values.md), at e519cf87.

**How it shows.** A store of 3,000 sessions is killed and started again. Each of 25 terminals reads its early reply, acknowledges it, and hangs up with a RST before its splice. All 25 closed steps listed the reply in
`unacknowledged()`, and so did `on_close`. A switch reverses such an approval. With the same exchange after the splices, none was listed.

**Cause.** The owner learns of an early session's ACKs only from its peeks and replies. A line with a socket asks the filter once more as it closes, but a peek or a resume of an ended session gives only its refusal.

**Fix.** A line that ends with no socket and with output in flight asks the filter, whose tombstone still has the peer's last ACK. That is one more call for such a line.

**Tests.** `test_a_closed_step_lists_a_reply_only_if_it_was_not_acknowledged`, and `tests/finds/early/delivered_reply_is_listed.py`.
