# N11. In an outage, an earlier session's record keeps a lost peer from its RST

Status: partly fixed

**Found by** the audit, once in 42 trials: `restless`, with seed 730417.

**How it showed.** During an outage a terminal aborted and dialled again from the same port, and the filter completed that handshake. The table was then lost, so the new connection was owed a RST. Each of its retries drew a zero
window with the earlier session's numbers, which it ignored. With `tcp_retries2=5` it timed out after 14 s. A patient peer gets its RST at its first retry after a gateway has resumed the earlier session.

**Cause.** The daemon had yet to end the earlier session's record, and refilled an entry from it. The filter answered a foreign segment with a RST only once the entry had a socket, because the record of a session without versions does not bound its output.

**Fix.** The refill says whether the record has versions. If so, a segment that fits neither stream draws a RST at once. Judging by the SEQ alone was not
built, since an old duplicate can carry the peer's true RCV.NXT, and the RST would then end a sound session.

**Test.** `test_a_lost_connection_from_an_earlier_sessions_port_is_reset_in_the_outage` in `tests/wire/test_resets.py`, which failed without the fix.

**Limit.** If the earlier session had no versions, or over 2 GiB of output, the RST still waits until a gateway is back.

**A wrong guess.** My first test restarted the gateway before the terminal spoke, and passed.

**Test of what is left.** [`left/old_record_delays_a_reset.py`](../../tests/finds/left/old_record_delays_a_reset.py) shows the limit for a session without versions, and is expected to fail.
