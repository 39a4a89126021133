# CO5. A full input copy loses terminals that have a user time-out

Status: open

**Found by** an independent test of the filter and the pacer at 0.5.0, by a model that had not written the product.

**How it shows.** If the input copy fills in a long outage, terminals with a user time-out of 30 s give up after the gateway is back.
600 terminals each sent 5 kB in an outage of 18 s, into a copy of 1 MiB, and about 390 timed out. With 16 MiB all were answered in 0.7 s.

**Cause.** By reading, the first senders take all the room. The others have nothing that could be acknowledged, and their next retry is due after their time-out.

**To try.** Reserve room for one whole segment of each session.

**What is unsound.** Keeping one byte is not enough. Linux woke at an ACK for 1,448 bytes, but not at one for 1 or 1,024.

**Test.** [`core/full_copy_loses_timed_terminals.py`](../../tests/finds/core/full_copy_loses_timed_terminals.py) shows it, and is expected to fail.
