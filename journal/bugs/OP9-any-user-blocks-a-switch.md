# OP9. Any local user can hold up every upgrade and rollback

Status: fixed

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it shows.** While `nobody` held `flock /etc/gateway`, `gateway-switch --back` waited in silence.

**Cause.** The script locked that folder, and flock(2) needs only a descriptor that is open for reading.

**Fix.** It locks `/etc/gateway/lock`, which only root can open.

**Test.** `test_another_user_cannot_hold_up_a_switch` in `tests/daemon/test_switch.py` has another user lock all that it can there. It failed before the fix.

**Cost.** An old copy of the script and a new one do not exclude each other.
