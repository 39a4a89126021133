# CO2. Frequent pushes keep every window shut after a crash

Status: fixed

**Found by** an independent test of the filter and the pacer at 0.5.0, by a model that had not written the product.

**How it showed.** After a crash, a server that pushes several notices a second keeps every terminal's window shut, and impatient ones give up.
With 25 notices a second, none of 400 terminals had a new request answered in up to 90 s. Without notices, all were served in 1.1 s.

**Cause.** `Pacer::give_turns` reopens windows only when no repeat waits, and every push queues another repeat.

**What is unsound.** A share of the turns for reopenings passes the script, but bounds no wait.

**Fix.** The filter ends a session's pacing 20 s after its own resume (`is_metered`). Its output then passes, and its owner's next `tend` reopens the window, as if the daemon had died. That bounds every line of the pacer, and the ticks that it puts off. So that the bound is seldom reached, reopenings also get every other batch after the first second. A first bound of 6 s caused [BL5](BL5-end-of-pacing-loses-terminals.md).

**Tests.** `Queue.AWaitEndsInTimeEvenIfTheDaemonGivesNoTurn`, `Pacer.PushesDoNotKeepTheWindowsShut`, and `test_a_wait_for_credit_ends_by_itself` in `tests/wire/test_queue.py`. [`core/pushes_keep_windows_shut.py`](../../tests/finds/core/pushes_keep_windows_shut.py) is the finder's script.

**Cost.** On a link so narrow that a recovery takes over 20 s, the remaining windows open within 2 s more, unpaced.
