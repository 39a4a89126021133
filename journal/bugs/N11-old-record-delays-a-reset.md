# N11. In an outage, an earlier session's record keeps a lost peer from its RST

Status: open

**Found by** the audit, once in 42 trials: `restless`, with seed 730417.

**How it shows.** During an outage a terminal aborted and dialled again from the same port, and the filter completed that handshake. The table was then lost, so the new connection was owed a RST. Each of its retries drew a zero
window with the earlier session's numbers, which it ignored. With `tcp_retries2=5` it timed out after 14 s. A patient peer gets its RST at its first retry after a gateway has resumed the earlier session.

**Cause.** The daemon had yet to end the earlier session's record, and refilled an entry from it. `is_of_later_connection` answers a foreign segment with a RST only once the entry has a socket, because until then the bounds of the output are loose.

**To try.** While the entry has no socket, judge by the SEQ alone.

**Test.** `test_a_lost_connection_from_an_earlier_sessions_port_is_reset_in_the_outage` in `tests/known/test_table_losses.py`, which is expected to fail. It passes if the terminal dials from another port.

**A wrong guess.** My first test restarted the gateway before the terminal spoke, and passed.
