# U28. A message reached a pipeline that had not loaded its state after 10 s

Status: fixed

**Found by** an independent test of the Netty channel, by a model that had not written it.

**How it showed.** After a restart, `channelActive` waited 12 s for a database. Five terminals with a sum of 30 added 5 and were told 5.

**Cause.** When the server stopped waiting for slow pipelines, it served their own sessions too.

**Fix.** A session's steps and timers wait for its own `channelActive` with no limit (`Replays`).

**Tests.** `tests/java/test_netty_races.py`: `test_a_message_waits_for_its_own_channel_active_however_long_that_takes`, seen to fail without the fix.

**Cost.** A session whose `channelActive` never ends is never served, and the log counts such sessions.
