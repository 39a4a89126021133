# K47. Two waits of a peer's timeout, with everything up

Status: fixed

**Found by** the simulation.

**How it shows.** After a pause, input waits 1.6 s. With the daemon away, the next request of a strict peer
waits as long. Nothing is lost. Shrunk, they fail 60 and 189 of 100,000 schedules.

**Cause.** In the first, the filter had refused data past the paused window, and the peer did not send it
again when that opened. In the second, the only reopening left on a repeat of the reply, whose window the peer
ignores.

**Fix.** A pause refuses only data past the highest edge that the peer was ever told, and window probes. That edge does not move in a
pause, so the input stays bounded. For the second wait, when the peer acknowledges the last of our output and has not shown that it has
the reopening, the filter answers with a window update. It does so only when no recovery is being paced, since the daemon then repeats it.

**Tests.** `simulation.input_waits_after_a_pause` and `simulation.reopening_only_on_a_repeat`, which now have no failure in 100,000 seeds.

**Cost.** One more ACK for a session that replies just after its window has reopened.
