# U31. The wait for pipelines made read time-outs close healthy terminals

Status: fixed

**Found by** an independent test of the Netty channel, by a model that had not written it.

**How it showed.** After a restart whose pipelines took 4 s to build, `ReadTimeoutHandler(3)` closed about 150 of 400 terminals that had sent heartbeats all along. 0.3.0 kept them.

**Cause.** The timers that had fallen due ran before the input that had piled up.

**Fix.** They now wait until no step is waiting, or for four steps for each stored session (`Replays`).

A process that is stopped for longer than such a time-out still closes its terminals, as it does on Netty's own channel.

**Tests.** `tests/java/test_netty_life.py`: `test_timers_do_not_take_the_wait_for_pipelines_for_the_silence_of_peers`, seen to fail without the fix.

**Cost.** Timers are later after a restart.
