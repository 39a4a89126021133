# BN3. After a table loss, a reversal goes ahead unmarked when one hold time is over

Status: open

**Found by** an independent test of the bounds on waits, by a model that had not written them.

**Kind and promise.** Wrong order with no mark, after two faults. Rule 3 of the server layer. The manual says that the order holds across a table loss, and that both sides are marked when a store has had no worker for the hold time. BK7's account admits this only if the store stays away "for another two hold times", and neither the manual nor the README admits it.

**How it shows.** A process stores and acknowledges a payment, and is killed before its step succeeds. The terminal resets, dials another process and reverses. The table is lost while the reversal waits. With a hold time of 20 s, the reversal ran 19.3 s after the loss without `may_overtake`, and the payment later ran without `overtaken`. With a hold time of 5 s, five other orders of these events gave the same, the earliest 3.6 s after the loss. A connection that is already marked also loses `may_overtake` that way (one run).

**Control.** Without the table loss, both are marked. They also are after a resize or a restart of the daemon. If the terminal has not reset, both were marked in the two runs where the reversal ran within a hold time of the loss.

**Cause.** By reading. `presume_wait()` gives the rebuilt entry of an ended session a debt with `Term::hold`. That entry is removed at its deadline, so it is never described as lapsed, and the waiting connection is granted its turn with no doubt.

**Script.** `table_loss_unmarks_a_lapsed_debt.py`, and with `HOLD=20 DO=rst,dial,send,8,drop,22`.
