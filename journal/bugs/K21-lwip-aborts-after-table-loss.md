# K21. lwIP with assertions aborts after a table loss

Status: open

**Found by** [the independent check](../independent-check.md) of 0.3.0, as its finding 45.

**How it shows.** One of five lwIP terminals ended with "persist ticking with empty send buffer", with no
fault on the link.

**Cause.** lwIP stops its persist timer only when an open window lets it send. After the table loss, the ACK
for all its input came with a zero window.

**To try.** For a peer without timestamps that may have had a zero window, keep the last byte's ACK back until
it sends or acknowledges output, or for a few repeats. That belongs in `due_ack`, `pulse_window` and
`ack_to_answer_with`, and after a refill too.

**Test.** `test_lwip_outlasts_a_reply_that_was_stored_before_a_table_loss` in `tests/known/test_peers.py`,
which is expected to fail. It runs lwIP itself.
