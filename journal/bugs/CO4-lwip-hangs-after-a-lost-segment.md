# CO4. lwIP waits for minutes if its first segment in an outage is not kept

Status: open

**Found by** an independent test of the filter and the pacer at 0.5.0, by a model that had not written the product.

**How it shows.** An lwIP terminal waits for minutes if the first segment of a long request is lost in an outage, or the input copy is full.
After an outage of 8 s, a request of 10 kB was answered 238 and 277 s later. Release 0.4.0 does the same.

**Cause.** The stand-in answers each segment with the same ACK and a zero window. lwIP starts a fast retransmit that the window blocks, and its time-out then queues the rest of the flight ahead of the missing segment.

**To try.** Answer at most two segments of one flight, and every retry.

**What is unsound.** Merely breaking up runs of three equal ACKs fails, since lwIP clears its count only when the ACK moves.

**Test.** [`core/lwip_hangs_after_one_lost_segment.py`](../../tests/finds/core/lwip_hangs_after_one_lost_segment.py) shows it, and is expected to fail.
