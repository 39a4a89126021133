# CO9. After a reboot, the reset does not reach a terminal behind a NAT

Status: open

**Found by** an independent test of the filter and the pacer at 0.5.0, by a model that had not written the product.

**How it shows.** After a reboot, a terminal behind a NAT that was reading a long reply is never reset, and goes on waiting.
All 20 still waited 10 s after the hold had ended, although the daemon listed them as reset.

**Cause.** `ticks::repeat_reset` sends each RST from the end of the stored output, and a stateful router drops it. The router's own RST to our bare SYN then stops the repeats.

**To try.** No sound cure is known yet.

**What is unsound.** Repeating the first SYN-ACK passed the script, but broke promise 1 in 4 of 300,000 simulated schedules. RSTs cannot be spaced a window apart, since a reboot forgets the window.

**Test.** [`core/reboot_leaves_nat_terminals_waiting.py`](../../tests/finds/core/reboot_leaves_nat_terminals_waiting.py) shows it, and is expected to fail.
