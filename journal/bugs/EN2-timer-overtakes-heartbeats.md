# EN2. A session's timer overtakes its own heartbeats during a download

Status: open

**Found by** an independent test of the engine at 0.5.0, by a model that had not written the product.

**How it shows.** During a long download, a session's idle timer runs ahead of its acknowledged heartbeats, and can end it.
A timer of 3 s ran with six heartbeats waiting, and the download was reset half way. Release 0.4.0 does the same.

**Cause.** It is that of EN1. Input is also never offered between two `drained` events.

**To try.** Hold the timer while its session has such input.

**What is unsound.** Offering input before `on_drain` corrupts replies, since a handler would begin an answer in the middle of another.

**Test.** [`engine/timer_overtakes_heartbeat_in_download.py`](../../tests/finds/engine/timer_overtakes_heartbeat_in_download.py) shows it, and is expected to fail.
