# L11. A rollback to 0.3.0 drops a committed write that awaits its turn

Status: open

**Found by** an independent test of the fixes in the clients, by a model that had not written them.

**How it shows.** One Netty step wrote to the upstream and blocked. Another's write to it committed as a reserved row, and its terminal
read "accepted". After a kill, 0.3.0 took the store. The upstream got the next payment and never that one.

**Cause.** The fix of [J3](J3-order-of-writes.md) keeps such writes in rows that only this release's Netty channel sends. 0.3.0, or a
program on plain steps, opens the store and ignores them. By the code, a later upgrade would send them late and out of order.

**Why it is open.** 0.3.0 refuses a store whose format is later, but that would bar every rollback of every program, for a state that
lasts only while a step is blocked. Undoing the fix of J3 would reorder writes with no crash at all, which is worse. Nothing was tried.

**Tests.** `tests/java/test_netty_known.py`: `test_a_committed_write_is_sent_by_a_successor_that_does_not_know_its_row`, an expected
failure.
