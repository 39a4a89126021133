# BX5. With `drain = true`, a redial's reversal overtakes a protected payment, and neither is marked

Status: partly fixed

**Found by** an independent test of the core, by a model that had not written it.

**Kind and promise.** A wrong answer with a documented setting and no fault. Rule 3 of the server layer says that a new connection never overtakes a request from the same address, and that both are marked if the wait has to end.
The manual says of `drain` and `canary` only that existing sessions stay protected, and that an unprotected one does not survive a crash.

**How it shows.** Five terminals have protected sessions, and the operator sets `drain = true`. Each pays, and its payment is acknowledged while its step waits 3 s for a database. Each then hangs up, dials again and sends a reversal.
All five reversals were handled first, in the same process, and no step had `may_overtake()` or `overtaken()` (3 of 3 runs). The same happens if neither connection is protected (1 run). By reading, that includes every terminal outside a `canary`, those under `unprotectable = "serve"`, and `plain`.

**Control.** Without the setting, every reversal waits for its payment (2 runs).

**Release 0.5.0.** It does the same (1 run).

**Cause.** `Line`'s constructor makes a session ask for its turn only if it is protected. Any other starts as `granted`, although the filter lists the earlier session's debt, and the engine has that payment itself.

**Script.** `unprotected_redial_overtakes.py`. `BOTH=1` protects neither connection.

**The attempt that was undone.** In 7624bbd6, an unprotected connection of a handler or of steps asked for its turn like any other, by one changed condition in that constructor. The script then held, though not with `BOTH=1`.
But the kernel acknowledges an unprotected connection's input while it waits. So that input was lost if its terminal reset ([CD2](CD2-waiting-unprotected-payment-is-dropped.md)), and its own reversal could pass it ([CD1](CD1-waiting-unprotected-payment-is-overtaken.md)). Both are worse than this bug.

**To try.** Such a connection could go ahead at once and be marked. To order it, the worker would have to store its input before the wait, and declare that debt to a filter which does not list unprotected entries by address.

**Test.** `test_unprotected_input_is_always_marked` in `tests/order/test_doubt.py`.

**Since 0.6.0,** [all unprotected input has both marks](../marks-from-history.md), so the script holds with `BOTH=1`. The reversal still goes first. A protected payment that it passes has no mark, so the other variant is still expected to fail.
