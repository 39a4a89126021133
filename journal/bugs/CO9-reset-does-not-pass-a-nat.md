# CO9. After a reboot, the reset does not reach a terminal behind a NAT

Status: fixed

**Found by** an independent test of the filter and the pacer at 0.5.0, by a model that had not written the product.

**How it showed.** After a reboot, a terminal behind a NAT that was reading a long reply is never reset, and goes on waiting.
All 20 still waited 10 s after the hold had ended, although the daemon listed them as reset.

**Cause.** `ticks::repeat_reset` sends each RST from the end of the stored output, and a stateful router drops it. The router's own RST to our bare SYN then stops the repeats.

**Fix.** A router passes a RST that lies in the peer's window, the peer answers it with an ACK, and the tombstone then resets the exact number. The window is unknown, but lies in the stored output. So if two bare SYNs have not found the peer, or a RST has answered one, `search_for_peer` sends RSTs through that output, twice, in steps that grow from 0.5 KiB. They acknowledge nothing.

**A failed attempt.** Repeating the first SYN-ACK passed the script, but broke promise 1 in 4 of 300,000 simulated schedules.

**Limits.** The steps are 3 KiB at 64 KiB into the output, and cover 6 MiB. A peer whose window falls between them, or whose store was put back to before its position, is reset when it next speaks, as in K44.

**Tests.** `simulation.nat_and_a_long_reply_at_a_reboot`, which failed every seed before. [`core/reboot_leaves_nat_terminals_waiting.py`](../../tests/finds/core/reboot_leaves_nat_terminals_waiting.py) is the finder's script.

**Cost.** A refused session with over 1 KiB of stored output may be sent up to 30 RSTs a second: about 150 in all for 200 kB, and at most 900.
