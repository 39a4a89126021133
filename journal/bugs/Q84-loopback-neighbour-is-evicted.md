# Q84. On Linux 6.1, a full neighbour table cuts everyone off from the filter

Status: fixed

**Found by** an independent test of the fixes, by a model that had not written them.

**How it showed.** With room for 32 neighbours, none of 200 terminals on the host's own link resumed in 70 s, where 6.12 took under 5 s. Terminals behind a router hung too,
once other hosts on the link had filled the table. Plain TCP went on.

**Cause.** Calls are datagrams to 127.0.0.1, and need the loopback device's neighbour entry. Linux 6.1 evicts that from a full table, and then has no room to make it again.
The test of [A12](A12-neighbour-table-full.md) ran only on 6.12, which does not do so.

**Fix.** The daemon makes that entry permanent when it starts, and the one for `::1` too, which the filter's own IPv6 segments need. `holdfast detach` removes both.

**Test.** `test_a_full_table_cuts_nobody_off_from_the_filter` in `tests/qemu/test_neighbours.py`, which runs on both kernels and failed on 6.1 without the fix. It covers only IPv4.

**Cost.** Two more entries in `ip neighbour`. If someone deletes them, or takes the loopback device down, they are permanent again only from the daemon's next start.
