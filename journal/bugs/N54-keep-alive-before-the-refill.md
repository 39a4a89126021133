# N54. A keep-alive that arrives before the refill is not answered

Status: open

**Found by** the simulation, once in 20 million schedules, after its excuse for such a segment was deleted.

**How it shows.** A peer that allows three keep-alives lost two on the path. The third came in the milliseconds between a table loss and the refill, and the peer gave up.

**Cause.** The late answer of [K36](K36-unanswered-before-the-refill.md) goes only to segments with input. Without an entry, a keep-alive looks like any other ACK.

**To try.** Report empty segments too. A busy host has many of those, so the notices would need a bound. Without one they would crowd out the notices of RSTs
and of input, which matter more. That was not built.

**Test.** `simulation.gives_up_after_a_missed_keep_alive`, which is expected to fail.

**Since 0.5.0** [an idle peer is sent nothing](../balancers.md#no-probe-for-an-idle-peer) at an adoption, whose ACK used to stand in for the missed answer. That added about one such failure in each
of two runs of 20 million schedules. The second run, with every fix of that rule's logic, had three more peers that gave up, and those seeds fail without the rule too.
