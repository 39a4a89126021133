# AH1. A session that its store lacks holds its whole address back for the hold time

Status: open

**Found by** tracing the long waits of the audit, by a model that wrote none of the product.

**How it shows.** The gateway is back and serves its stored sessions, but no new connection from some addresses has its first request read until a hold ends. In `streams`,
44 terminals waited for up to 52 s. All were answered within 0.13 s of the `hold_expired` of three sessions, one at each of their addresses. In `stale-streams`, 162 waited in the same way.

**Cause.** A new connection [waits for the earlier input](../order-of-connections.md) of its address. A held session counts as having input if the filter has some, or if its entry was refilled
(`hides_input()`). If its store does not have it, nobody resumes it, and it is not blank, so nobody is offered it either. `LapsedDebts` forgives its debt once the store has
recovered, but not its input. The server layer resets what a restore has lost, and a Stream's application does not. These are seconds to a new connection's first reply, with a hold of 12 s:

| The earlier session | Table | Streams | `holdfast-gateway` |
|---|---|---|---|
| Lost by a restore, and silent | Kept | 0.0 | 0.0 |
| Lost by a restore, and has sent a request since | Kept | 11.8 | 0.0 |
| Lost by a restore | Lost | 10.8 | 0.0 |
| Accepted by a process that died before it promised versions | Lost | 11.4 | 11.0 |

The last needs no restore. The audit met it when a reboot came 1 ms after an accept. One of the three blockers was of a third kind, which was not reduced: it seems to be the record of an
aborted session whose port was in use again. Each further table loss starts the hold, and so the wait, again. Release 0.4.0 ordered nothing, and so had no such wait.

**To try.** Let a session hold nobody back once its store's owner has finished its recovery without claiming it. Its input will never be handled, so no order is lost.

**Test.** `test_a_session_that_its_store_lacks_holds_no_new_connection_back` in `tests/known/test_waits.py`, which is expected to fail.

**Why that was not done.** By reading, the daemon cannot tell such a session from one that the owner has judged and not yet spliced. The engine calls `finish_recovery()` before it splices its idle sessions,
a judgement changes only the version record, and a record's incarnation does not name its owner. Setting the wrong one aside would let a reversal overtake its payment, which is worse than this wait.
A cure needs the owner to name the records of its store that it has not loaded, again after each table loss.

Setting such a session aside would not be enough, either. The newer copy of the store can come back within the hold time, and would then handle the payment after the older copy has handled its reversal.
So the session has to be reset, as the server layer does.
