# CD2. An unprotected payment is acknowledged while it waits for its turn, and a reset then drops it

Status: fixed

**Found by** an independent test of the last fixes before 0.6.0, by a model that had not written them.

**Kind and promise.** Acknowledged input is lost with a documented setting, while the gateway runs throughout. It is a regression of 7624bbd6, the fix of BX5. The manual says that a later connection's input "stays unread and unacknowledged" while it waits, and that acknowledged input is offered.

**How it shows.** Terminals share an address, and the operator sets `drain = true`. One that is still protected has a step of 5 s. Five others dial and pay, see the ACK, and reset their connections a second later.
None of the five payments was handled or became a row (3 of 3 runs with steps, and 1 with a handler).

**Control.** Without the slow request all five are handled. Without the setting none is acknowledged (1 run each). With the trigger, ef6499bb handles all five (3 runs with steps, and 1 with a handler). Release 0.5.0 was not run.

**Cause.** The kernel acknowledges an unprotected connection's input at once. Such a connection now waits for its turn, and by reading, `Line::readable()` is false meanwhile, so the reset ends it with its input unread.

**Fix.** The cure of [BX5](BX5-unprotected-redial-overtakes.md) was undone, and the script guards against its return. No test in the gate does.

**The undoing.** It is the same line as for CD1. With that undone, all five were handled (1 run).

**Script.** `waiting_unprotected_payment_is_overtaken.py` with `RESET=1`.
