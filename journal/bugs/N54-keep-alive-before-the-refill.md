# N54. A keep-alive that arrives before the refill is not answered

Status: fixed

**Found by** the simulation, once in 20 million schedules, after its excuse for such a segment was deleted.

**How it showed.** A peer that allows three keep-alives lost two on the path. The third came in the milliseconds between a table loss and the refill, and the peer gave up.

**Cause.** The late answer of [K36](K36-unanswered-before-the-refill.md) goes only to segments with input. Without an entry, a keep-alive looks like any other ACK.

**Fix.** The filter reports empty segments too, with their numbers, while less than a quarter of its ring of notices is unread. So they cannot crowd out the notices of RSTs and of input. After the refill, the entry shows which of them were keep-alives or window probes. Each such peer gets one ACK at its own RCV.NXT, even if the session has since been adopted or has finished.

**Tests.** `simulation.keep_alive_before_the_refill`, `PeersProbe.OneThatCameBeforeTheRefillIsAnsweredAtItsOwnRcvNxt`, and `test_so_is_every_keep_alive` in `tests/daemon/test_missed_segments.py`.
