# NT20. A read time-out closes terminals whose request is held back

Status: fixed

**Found by** an independent test of the Netty channel at 0.5.0, by a model that had not written the product.

**How it showed.** In Netty, a read time-out closes terminals whose first request waits behind others from the same address.
Of ten terminals that signed on together at 1 s each, six or seven were closed as silent.

**Cause.** The channel asked only for uncommitted steps, which omits input that waits for its turn.

**Fix.** It is that of [NT19](NT19-slow-step-taken-for-silence.md).

**Test.** `test_a_peer_is_not_silent_while_its_first_message_waits_for_its_turn` in `tests/java/test_netty_delays.py`.

**Cost.** None.
