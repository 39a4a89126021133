# B8. `upstream()` gave a new link before its opened step

Status: fixed

**Found by** an independent test of the clients and connectors, by a model that had not written them.

**How it showed.** Payments preceded the sign-on in 19 of 20 redials.

**Cause.** The link was published when its opened step was made.

**Fix.** It is given once that step is committed.

**Tests.** `tests/steps/test_endings.py`: `test_nothing_is_sent_to_a_new_upstream_ahead_of_its_opened_step`.

**Cost.** An opened step that signs on must send to its own `connection()`, since `upstream()` is still zero.
