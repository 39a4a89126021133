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

**Fix.** With handlers and steps, an unprotected connection asks for its turn like any other. Its entry has the time of its opening. `plain` has no filter to ask.

**What is left.** Nothing waits for the input of an unprotected connection. The filter does not follow its bytes or list it by address, and its entry gives way to any other. An unprotected Stream does not wait either, since it has no version record through which to reach the filter. Neither has been attempted, and the manual now says so.

**Test.** `test_an_unprotected_redial_waits_for_a_protected_payment`. The script passes, and still fails with `BOTH=1`.

**Cost.** An unprotected connection has a survey before its first input is read. After a table loss it waits until its worker has joined the new table.
