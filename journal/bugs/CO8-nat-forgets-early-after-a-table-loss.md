# CO8. After a table loss, a NAT forgets an idle terminal in 300 s

Status: partly fixed

**Found by** an independent test of the filter and the pacer at 0.5.0, by a model that had not written the product.

**How it shows.** After a table loss and a short reply, a Linux NAT forgets an idle terminal in 300 s, and the next push resets it.
All 20 sessions were reset after a rest of 310 s. Replies of 100 bytes avoid it.

**Cause.** `pass_lost_wl1_if_needed` moves our SEQ 64 past the output, which the NAT takes for unacknowledged data. The timer that would refresh the mapping is not started for a session at rest.

**Fix.** `acknowledge`, which writes every ACK, starts that timer whenever a live session's SEQ lies past its output.

**Left.** If the SEQ is already ahead when the table is lost, and the session is then adopted at rest, the timer is lost with the table. The version record says that a table once went past the output, but not whether output has passed it since. The simulation shows it if the scenario below gets a second table loss 300 s after the first.

**Tests.** `simulation.nat_sees_a_seq_past_the_output`, which failed 558 of 2,000 seeds before. [`core/nat_forgets_after_table_loss.py`](../../tests/finds/core/nat_forgets_after_table_loss.py) is the finder's script.
