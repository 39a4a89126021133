# BP2. A row that falls due after a terminal's 5 s have run out neither waits nor is marked

Status: fixed

**Found by** an independent test of the order of events and of the wait for a peer's backlog, by a model that had not written them.

**Kind and promise.** A wrong answer with no mark, after one stall. Rule 3 of the server layer (P-order-4).

**How it showed.** The set-up is that of BP1, with a freeze of 13 s. An unrelated row falls due in the freeze, waits 5 s for the issuer and goes ahead, marked. The payment's time-out is due 1 s after that. It runs at once, 2.3 s ahead of an answer that was written 7 s before the deadline, and neither has a mark (2 of 2 runs, and one more over 1 Mbit/s). A crash gave the same in one run, so the cure of BP1 will not be enough.

**Control.** Without the unrelated row, the time-out waits and the answer comes first.

**Cause.** The roll call forgot a terminal after 5 s, and marked only the deadlines up to that moment.

**Fix.** It now follows such a terminal until its backlog has been handled, and marks every row meanwhile. A first version asked only when a row was due. Nothing then probed the peer, and rows stayed marked after the backlog had ended.

**Test.** `SlowIssuers.SoIsALaterRowUntilItsBacklogHasCome`. The finder's script is `later_row_passes_unmarked.py`.

**Cost.** Each terminal that is followed costs four calls to the filter in a second.
