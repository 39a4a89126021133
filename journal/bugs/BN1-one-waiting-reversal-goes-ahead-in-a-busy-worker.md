# BN1. In a worker that is seven eighths full, one waiting reversal goes ahead after 5 s although no limit is set

Status: fixed

**Found by** an independent test of the bounds on waits, by a model that had not written them.

**Kind and promise.** Wrong order in plain use, with the marks, brought by the fix of BK2. Rule 3 of the server layer. The manual says that by default a new connection waits without limit, unless waiting connections "take an eighth of a worker". A program that has set no `order_limit` has little reason to read the marks.

**How it shows.** A worker that may open 512 files has 400 idle terminals. One payment's step is being rolled back, and its reversal waits. Terminals at other addresses then dial, are answered and close, 70 times. The reversal, which is the only connection that waits, runs after 5.0 to 5.4 s, ahead of its payment (4 of 4).

**Control.** Without those 70 calls, the reversal still waits after 12 s, and the payment then runs first.

**Cause.** `Newcomers::fill_the_worker()` takes `waiters_.size()` for the number of waiting connections. But entries leave that queue only at its front, so it also counts every connection that has been served, or has closed, since the oldest waiter came.

**Script.** `stale_waiters_end_a_wait.py`.

**Fix.** Before the queue's length ends a wait, the entries of connections that no longer wait are dropped.

**Test.** `test_those_that_have_been_served_do_not_count_as_waiting` in `tests/order/test_limit.py`, which was written after the fix.
