# CO8. After a table loss, a NAT forgets an idle terminal in 300 s

Status: open

**Found by** an independent test of the filter and the pacer at 0.5.0, by a model that had not written the product.

**How it shows.** After a table loss and a short reply, a Linux NAT forgets an idle terminal in 300 s, and the next push resets it.
All 20 sessions were reset after a rest of 310 s. Replies of 100 bytes avoid it.

**Cause.** `pass_lost_wl1_if_needed` moves our SEQ 64 past the output, which the NAT takes for unacknowledged data. The timer that would refresh the mapping is not started for a session at rest.

**To try.** Start that timer with every ACK whose SEQ is ahead of the output.

**Test.** [`core/nat_forgets_after_table_loss.py`](../../tests/finds/core/nat_forgets_after_table_loss.py) shows it, and is expected to fail.
