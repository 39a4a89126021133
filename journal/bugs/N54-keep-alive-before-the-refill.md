# N54. A keep-alive that arrives before the refill is not answered

Status: partly fixed

**Found by** the simulation, once in 20 million schedules, after its excuse for such a segment was deleted.

**How it showed.** A peer that allows three keep-alives lost two on the path. The third came in the milliseconds between a table loss and the refill, and the peer gave up.

**Cause.** The late answer of [K36](K36-unanswered-before-the-refill.md) goes only to segments with input. Without an entry, a keep-alive looks like any other ACK.

**Fix.** The filter reports empty segments too, with their numbers, while less than a quarter of its ring of notices is unread. So they cannot crowd out the notices of RSTs and of input. After the refill, the entry shows which of them were keep-alives or window probes. Each such peer gets one ACK at its own RCV.NXT, even if the session has since been adopted or has finished.

**Tests.** `simulation.keep_alive_before_the_refill`, `PeersProbe.OneThatCameBeforeTheRefillIsAnsweredAtItsOwnRcvNxt`, and `test_so_is_every_keep_alive` in `tests/daemon/test_missed_segments.py`.

**Test of what is left.** If the table is lost together with the application, the filter probes idle peers, and a NAT that has forgotten one answers with a RST. [`left/forgetful_nat_resets_an_idle_peer.py`](../../tests/finds/left/forgetful_nat_resets_an_idle_peer.py) shows that with a rule in the NAT's place, and is expected to fail. No test shows a keep-alive that is still missed, which takes a ring of notices that is over a quarter full, or an answer that goes with the table.
