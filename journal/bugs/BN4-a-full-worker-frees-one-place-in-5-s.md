# BN4. Waiting redials still fill a worker if other terminals have dialled between them

Status: fixed

**Found by** an independent test of the bounds on waits, by a model that had not written them.

**Kind and promise.** An outage for new connections that one peer causes. It is BK2, which is marked as fixed. Rule 4 of the server layer. The manual says that the oldest waiters go ahead "so that other addresses are still served".

**How it shows.** As in BK2, one terminal stops reading, and its address dials, asks and closes 500 times, against a worker that may open 512 files. But 100 ordinary terminals dial between the first of those redials, and stay. Ten seconds after the last redial, ten more terminals dial over a minute, and stay. None of them is answered within its 5 s (3 of 3 runs).

**Control.** If the 100 dial before the redials, all ten are answered at once. Release 0.5.0 has 128 files open, and answers a newcomer at once.

**Cause.** By reading. `Newcomers::step()` sets `moved_at_` whenever it pops a line that has its turn, even one of another address that got it long ago. So after each waiter that goes ahead, the next ordinary entry starts the 5 s again, and the worker frees one place in 5 s. BN1 comes from the same stale entries.

**Script.** `mixed_redials_fill_the_worker.py`.

**Fix.** Only a turn of the oldest waiter counts as progress.

**Test.** `test_nor_do_their_turns_count_as_progress` in `tests/order/test_limit.py`, which was written after the fix.
