# Q22. The guard dropped plain connections although the rules were in place

Status: fixed

**Found by** an independent test of the guards and the later fixes, by a model that had not written them.

**How it showed.** With `canary` set and conntrack not yet in use at the daemon's start, as at a boot, a terminal on an uncovered uplink could not connect.

**Cause.** The guard's list of interfaces depended on whether the rules serve plain connections, and was not written again when that changed.

**Fix.** Since [Q21](Q21-guard-open-after-a-canary.md) the list does not depend on the rules.

**Test.** `test_a_plain_connection_passes_if_conntrack_starts_after_the_daemon` in `tests/qemu/test_exit_guard.py`. It failed without the fix.

**Cost.** None.
