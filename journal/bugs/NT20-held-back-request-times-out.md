# NT20. A read time-out closes terminals whose request is held back

Status: open

**Found by** an independent test of the Netty channel at 0.5.0, by a model that had not written the product.

**How it shows.** In Netty, a read time-out closes terminals whose first request waits behind others from the same address.
Of ten terminals that signed on together at 1 s each, six or seven were closed as silent.

**Cause.** By reading, the channel asks only for uncommitted steps, which omits input that waits for its turn.

**To try.** Use the cure of NT19.

**Test.** [`netty/held_back_request_times_out.py`](../../tests/finds/netty/held_back_request_times_out.py) shows it, and is expected to fail.
