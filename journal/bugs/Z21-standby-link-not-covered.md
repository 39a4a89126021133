# Z21. A failover to a standby VLAN or macvlan hung every session while the daemon was away

Status: fixed

**Found by** an independent test of the fixes, by a model that had not written them.

**Cause.** A fix for [D2](D2-container-takes-the-hosts-tables.md) left such a link without the filter until it came up, and no daemon was there to attach it then.

**Fix.** That fix was undone.

**Test.** `test_a_standby_link_is_covered_before_it_comes_up` in `tests/hosts/test_host_changes.py`, which failed without the fix.

**Cost.** A container's interface again keeps the host's tables in memory.
