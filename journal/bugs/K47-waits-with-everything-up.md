# K47. Two waits of a peer's timeout, with everything up

Status: open

**Found by** the simulation.

**How it shows.** After a pause, input waits 1.6 s. With the daemon away, the next request of a strict peer
waits as long. Nothing is lost. Shrunk, they fail 60 and 189 of 100,000 schedules.

**Cause.** In the first, the filter had refused data past the paused window, and the peer did not send it
again when that opened. In the second, the only reopening left on a repeat of the reply, whose window the peer
ignores.

**To try.** After a pause, pass the refused input to the socket. Send a reopening as an empty segment of its
own too.

**Test.** `known.input_waits_after_a_pause` and `known.reopening_only_on_a_repeat`, two scenarios for the
simulation, which are expected to fail.
