# BV1. A session that was kept for its store's debt went on sending RSTs

Status: fixed

**Found by** a trial of the gate, after the fix of [BN3](BN3-a-table-loss-unmarks-a-lapsed-debt.md).

**How it showed.** A peer that ignored its resets got a RST and a SYN-ACK twice a second, long after the hold time.

**Cause.** The repeats ended only because the tombstone was removed. One that stays for an absent store was ticked at each sweep, so they would have gone on for as long as it stayed.
That was so for every such tombstone, and the fix of BN3 made more of them.

**Fix.** The timer stops when the tombstone would otherwise go. A segment from the peer still draws a RST.

**A wrong turn.** The first attempt gave the timer the event `done`, which a reset timer ignores. It sent nothing, and would have been ticked for ever.

**Test.** The three cases `table-lost` of `test_a_lost_session_is_reset_even_if_the_first_reset_is_lost`, in `tests/wire/test_resets.py`, failed in three runs of three.

**Cost.** None.
