# L11. A rollback to 0.3.0 drops a committed write that awaits its turn

Status: fixed

**Cured by** [the contract](../netty-contract.md). Writes leave in the order of commits, so none waits in a row. Its test is `test_a_committed_write_waits_for_no_other_step_and_needs_no_netty_after_a_kill` in `tests/java/test_netty_bytes.py`. What follows is the account from before that, whose code and tests are mostly gone.

**Found by** an independent test of the fixes in the clients, by a model that had not written them.

**How it shows.** One Netty step wrote to the upstream and blocked. Another's write to it committed as a reserved row, and its terminal
read "accepted". After a kill, 0.3.0 took the store. The upstream got the next payment and never that one.

**Cause.** The fix of [J3](J3-order-of-writes.md) keeps such writes in rows that only this release's Netty channel sends. 0.3.0, or a
program on plain steps, opens the store and ignores them. By the code, a later upgrade would send them late and out of order.

**Fix.** Closing the server channel first sends every such row, since the open steps ahead of them can no longer commit. So no row is left after an
ordinary stop, whatever was blocked. A connection with a compression or TLS handler is reset instead, because its stream would have a gap.

**What remains.** A kill, or a takeover by a successor, gives the channel no such moment. This release sends the rows when it next starts, so start
and stop it once before the rollback. No state of the store can make 0.3.0 send them, since it sends only a connection's own output, and bytes there
cannot let an earlier write go first. Three other designs were weighed and not built. A later format would bar every rollback of every program. A due
time on the rows would hand them to a handler that takes them for its own time-outs. Undoing the fix of J3 would reorder writes with no crash at all.

**Failed attempt.** In [a patch](../experiments/java/wait-for-earlier-writes.patch), a step commits only after those whose writes are ahead of its own, so that it needs no row. The payment above is then not accepted early.
But two steps whose writes interleave cannot both wait, so one still commits a row, and the patch's test lost that write after a kill. One blocked step also holds up the replies of every later writer, which
fails `test_interleaved_writes_leave_in_the_order_of_the_pipeline`. That would cost every running gateway for the sake of one kind of rollback, and still leave the loss, so it is not applied.

**Tests.** `tests/java/test_netty_bytes.py`: `test_a_stop_leaves_no_write_for_a_successor_that_does_not_know_its_row`.
`tests/java/test_netty_known.py` has the kill, as an expected failure.
