# CO5. A full input copy loses terminals that have a user time-out

Status: partly fixed

**Found by** an independent test of the filter and the pacer at 0.5.0, by a model that had not written the product.

**How it shows.** If the input copy fills in a long outage, terminals with a user time-out of 30 s give up after the gateway is back.
600 terminals each sent 5 kB in an outage of 18 s, into a copy of 1 MiB, and about 390 timed out. With 16 MiB all were answered in 0.7 s.

**Cause.** By reading, the first senders take all the room. The others have nothing that could be acknowledged, and their next retry is due after their time-out.

**What is unsound.** Keeping one byte is not enough. Linux woke at an ACK for 1,448 bytes, but not at one for 1 or 1,024.

**Fix.** The copy has a reserve as large as `input_copy_mib`, up to 2 KiB for each of `max_sessions`. Only the bytes of a session's oldest uncommitted segment may take it. One shared count, which a move sets afresh, keeps all other input within the setting.

**Left.** The reserve has room for 512 full segments for each MiB, which is 65,536 sessions by default. Beyond that, and beyond those that found ordinary room, a peer still waits for its own timer. A reserve for every possible session would take 700 MiB by default.
Nothing else wakes such a peer. After a time-out Linux has a congestion window of one segment, and counts its last retransmission as in flight, so neither a window nor duplicate ACKs draw another.

**Tests.** `test_a_full_copy_still_takes_each_sessions_first_segment` in `tests/daemon/test_input_copy.py`. [`core/full_copy_loses_timed_terminals.py`](../../tests/finds/core/full_copy_loses_timed_terminals.py) is the finder's script. With `COUNT=1200` it outgrows the reserve of a copy of 1 MiB, and is expected to fail: 474 terminals timed out.

**Cost.** The tables take about 140 MiB more by default. A chunk that finds no slot costs two more atomic operations.
