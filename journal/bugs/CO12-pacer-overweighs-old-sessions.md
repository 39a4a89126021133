# CO12. After a table loss, the pacer takes every old session for a heavy one

Status: fixed

**Found by** an independent test of the filter and the pacer at 0.5.0, by a model that had not written the product.

**How it showed.** After a table loss, the next recovery makes terminals with small requests wait up to 6 s.
Over 220 of 300 terminals had their second reply more than 3 s after the return, against 0.7 s without the loss.

**Cause.** `weight_of` divides the bytes since the session's opening by the time since the refill.

**Fix.** `weight_of` divides by the time since the opening, which the version record keeps.

**Tests.** `Queue.ATableLossMakesNoSessionHeavier`. [`core/table_loss_slows_every_reopening.py`](../../tests/finds/core/table_loss_slows_every_reopening.py) is the finder's script.
