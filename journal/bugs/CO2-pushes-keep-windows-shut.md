# CO2. Frequent pushes keep every window shut after a crash

Status: open

**Found by** an independent test of the filter and the pacer at 0.5.0, by a model that had not written the product.

**How it shows.** After a crash, a server that pushes several notices a second keeps every terminal's window shut, and impatient ones give up.
With 25 notices a second, none of 400 terminals had a new request answered in up to 90 s. Without notices, all were served in 1.1 s.

**Cause.** `Pacer::give_turns` reopens windows only when no repeat waits, and every push queues another repeat.

**To try.** Let the filter end a session's pacing at a fixed time after its resume, whatever the daemon does.

**What is unsound.** A share of the turns for reopenings passes the script, but bounds no wait.

**Test.** [`core/pushes_keep_windows_shut.py`](../../tests/finds/core/pushes_keep_windows_shut.py) shows it, and is expected to fail.
