# J1. A broadcast just after a restart missed most sessions

Status: fixed

**Found by** an independent test of Java and TLS, by a model that had not written the code.

**How it showed.** A message that was sent during the outage was written to a `ChannelGroup`, and reached 17 of 200 open sessions.
The rest got the next one, so they had a gap.

**Cause.** The loop took 64 steps and then built 16 idle channels, turn by turn, to answer waiting terminals sooner. A channel
that had not been built was in no group.

**Fix.** `Children.restore` builds every stored channel first. No step, `begin()` task or timer of the event loop runs until each
replay has finished, on whichever threads its handlers run. A replay's writes are dropped, so one that waits for an answer would
wait for ever. The loop therefore goes on, with a warning, once no replay has ended for 10 s.

**Wrong turns.** Building the channels in one turn is not enough: on a `StepExecutorGroup`, `channelActive` runs later, and
another thread's broadcast overtakes it.

**What remains.** A timer on a `StepExecutorGroup` that fires while other channels are still being built is not held back.

**Tests.** `tests/java/test_netty_life.py`: `test_the_first_broadcasts_after_a_restart_reach_every_session`.

**Cost.** The first reply after a restart waits for all pipelines of its process. That has not been measured at full size.
