# CO7. The first restart after a table loss resets idle terminals behind a NAT

Status: fixed

**Found by** an independent test of the filter and the pacer at 0.5.0, by a model that had not written the product.

**How it showed.** The first restart after a table loss probes every idle terminal, and a NAT that has forgotten them resets them.
All 500 were reset, against none without the earlier loss.

**Cause.** `wake_peer` spares a session at rest only if it has not been resumed.

**Fix.** A session that is adopted at rest has had the socket's window and no zero since, so it gets the state `open`, like any idle session. A later splice then has nothing to tell its peer, and the flag `at_rest` is gone.

**A failed attempt.** Keeping the flag until a segment passes saved the script's terminals. But the simulation's NAT showed that a peer which spoke once after the adoption stayed in `reopened` for good, and was reset by the next restart all the same.

**Tests.** `AtRest.NorWhenTheApplicationRestarts`, and `simulation.nat_forgets_before_a_table_loss_and_a_crash`. [`core/crash_resets_idle_terminals_behind_nat.py`](../../tests/finds/core/crash_resets_idle_terminals_behind_nat.py) is the finder's script.

**Cost.** A peer that has vanished unheard is found only by the next output, as without a table loss.
