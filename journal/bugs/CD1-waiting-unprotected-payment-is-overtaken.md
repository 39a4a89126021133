# CD1. An unprotected payment now waits for its turn, and its own reversal passes it with no mark

Status: fixed

**Found by** an independent test of the last fixes before 0.6.0, by a model that had not written them.

**Kind and promise.** A wrong answer with a documented setting and no fault. It is a regression of 7624bbd6, the fix of BX5. The manual says that nothing waits for the input of an unprotected connection. But here Holdfast itself keeps back a payment that would have been handled a second before its reversal was sent.

**How it shows.** Terminals share an address, and the operator sets `drain = true`. One that is still protected has a step of 5 s. Meanwhile five others dial and pay, which takes 0.1 s. A second later each hangs up, dials again and reverses.
With steps on several threads, all five reversals were handled first, and nothing was marked (4 of 4 runs). With handlers in four workers, behind paused input, two of five were (2 of 2 runs). One worker with a handler kept the order (1 run).

**Control.** The order is right without the slow request, and without the setting (1 run each). With the trigger it is right at ef6499bb (3 runs with steps, and 2 with four workers). Release 0.5.0 was not run.

**Cause.** `Line`'s constructor now makes an unprotected connection ask for its turn. The filter does not list such a connection, so those that wait do not wait for each other, and all are released together.

**Fix.** The cure of [BX5](BX5-unprotected-redial-overtakes.md) was undone, and the script guards against its return. No test in the gate does.

**The undoing.** Put `is_protected_` back in place of `!exchange_.options.plain` in that constructor, in `src/host/line.cpp`. Both forms then passed (1 run each). That opens the fixed part of BX5 again.

**Script.** `waiting_unprotected_payment_is_overtaken.py`. `HANDLER=4` has the second form.
