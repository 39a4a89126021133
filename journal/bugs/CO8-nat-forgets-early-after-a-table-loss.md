# CO8. After a table loss, a NAT forgets an idle terminal in 300 s

Status: partly fixed

**Found by** an independent test of the filter and the pacer at 0.5.0, by a model that had not written the product.

**How it shows.** After a table loss and a short reply, a Linux NAT forgets an idle terminal in 300 s, and the next push resets it.
All 20 sessions were reset after a rest of 310 s. Replies of 100 bytes avoid it.

**Cause.** `pass_lost_wl1_if_needed` moves our SEQ 64 past the output, which the NAT takes for unacknowledged data. The timer that would refresh the mapping is not started for a session at rest.

**Fix.** `acknowledge`, which writes every ACK, starts that timer whenever a live session's SEQ lies past its output.

That timer went with a second table loss, after which the session was adopted at rest. So the owner now notes where its streams stood at each adoption. If it has committed input since, and its output has yet to pass that table's band of SEQs,
the session does not count as calm. The next table then wakes the peer, moves to its own band and starts the timer again.

**Left.** The owner does not hear of a SEQ that went ahead with no commit, as for a lone keep-alive, nor of one that only a crash moved ahead in a session that sends nothing. A table loss still ends the timer of such a session.

**Tests.** `simulation.nat_sees_a_seq_past_the_output` failed 558 of 2,000 seeds before, and its twin with two table losses 380. `test_a_second_table_loss_leaves_alone_only_a_peer_that_is_not_behind_our_seq` in `tests/wire/test_idle_peers.py` shows the library's part.
`test_a_nat_is_kept_fresh_through_a_second_table_loss_after_a_keep_alive` in `tests/known/test_peers.py` shows what is left, and is expected to fail.
[`core/nat_forgets_after_table_loss.py`](../../tests/finds/core/nat_forgets_after_table_loss.py) is the finder's script.
