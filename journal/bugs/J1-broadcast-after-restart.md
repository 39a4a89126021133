# J1. A broadcast just after a restart missed most sessions

Status: fixed

**Found by** an independent test of Java and TLS, by a model that had not written the code.

**How it showed.** A message that was sent during the outage was written to a `ChannelGroup`, and reached 17 of 200 open sessions.
The rest got the next one, so they had a gap.

**Cause.** The loop took 64 steps and then built 16 idle channels, turn by turn, to answer waiting terminals sooner. A channel
that had not been built was in no group.

**Fix.** `Children.restore` builds every stored channel first. No step, `begin()` task or timer that may write runs until each
replay has finished, on whichever threads its handlers run. A replay's writes are dropped, so one that waits for an answer would
wait for ever. The loop therefore goes on, with a warning, once no replay has ended for 10 s.

**Wrong turns.** Building the channels in one turn is not enough: on a `StepExecutorGroup`, `channelActive` runs later, and
another thread's broadcast overtakes it.

**Tests.** `tests/java/test_netty_life.py`: `test_the_first_broadcasts_after_a_restart_reach_every_session` and
`test_a_timer_on_another_thread_waits_for_the_slowest_channel_active`.

**Cost.** The first reply after a restart waits for all pipelines of its process. With 8,000 idle sessions it came 1.0 to 1.5 s
after the exec, against 0.5 to 0.7 s in 0.3.0. That is six restarts of each, with only the JVM's first compiler, on a machine with
a load of about 28 on 32 cores.
