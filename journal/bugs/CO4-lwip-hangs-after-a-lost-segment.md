# CO4. lwIP waits for minutes if its first segment in an outage is not kept

Status: fixed

**Found by** an independent test of the filter and the pacer at 0.5.0, by a model that had not written the product.

**How it showed.** An lwIP terminal waits for minutes if the first segment of a long request is lost in an outage, or the input copy is full.
After an outage of 8 s, a request of 10 kB was answered 238 and 277 s later. Release 0.4.0 does the same.

**Cause.** The stand-in answers each segment with the same ACK and a zero window. lwIP starts a fast retransmit that the window blocks, and its time-out then queues the rest of the flight ahead of the missing segment.

**What is unsound.** Merely breaking up runs of three equal ACKs fails, since lwIP clears its count only when the ACK moves.

**Fix.** Behind a zero window, a peer that may be lwIP gets two answers to a flight whose first segment is not in the copy (`would_jam`), whether the filter or a live socket would give them. Every retry is still answered.

**Tests.** `Jam.*` in `tests/protocol/hole_test.cpp`. [`core/lwip_hangs_after_one_lost_segment.py`](../../tests/finds/core/lwip_hangs_after_one_lost_segment.py) is the finder's script.

**Limit.** If the copy has that segment, all are answered. Should the copy then be lost, with the table and the daemon together, lwIP can still wait.

**Cost.** If the path loses both answers, such a peer learns of the zero window only at its first retry.
