# BT7. A daemon that dies just after a reboot forgets that debts were lost

Status: fixed

**Found by** an independent test of the latest changes to the engine, the order of events and the pacer, by a model that had not written them.

**Kind and promise.** Wrong order with no mark, after two faults and in a narrow window. It is a remainder of BK7, which is marked as fixed. The manual says that after a reboot every new connection is marked until each store is back.

**How it showed.** A store has an acknowledged payment whose step has failed. The host reboots, and the daemon is killed as soon as it answers, and started again. Another store's process then handles eight reversals from that address with no mark, and the payment later runs without `overtaken` (3 of 3 at 43e6c2a5).

**Control.** Both sides are marked if the daemon is not killed, is stopped in order, or is killed some tenths of a second later.

**Cause.** The list of stores was saved half a second after the file of records had the reboot's note. The next daemon believed the older list.

**Fix.** A daemon that finds a later note in that file applies it to every store on the list.

**Test.** `test_and_so_it_is_after_a_reboot[dies_before_it_saves]` in `tests/order/test_debts.py`. The finder's script is `HOW=reboot,dk,ds,b,rev survey_debts.py`. The control is `HOW=reboot,b,rev`.
