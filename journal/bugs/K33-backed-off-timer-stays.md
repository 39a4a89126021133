# K33. A Linux peer without timestamps keeps its backed-off timer after an outage

Status: open

**Found by** the drill, on [lossy links](../backed-off-peers.md).

**How it shows.** If its next request is lost, it sends that again only after about the length of the outage.
After a series of outages and table losses, that has been 280 s.

**Cause.** Linux doubles its timer behind a zero window too, and resets it only by a sample of the round trip.
Without timestamps, the ACK for a retransmission gives none. A stopped plain server escapes by acknowledging
what it has not read.

**To try.** None is known for input that is in flight. For idle peers, shutting the window early works, but it
slowed first replies sixfold. It could be used while few peers lack timestamps.

**On the wire.** [Beside a stopped plain server](../experiments/plain-controls/test_controls.py), a request that was sent in a stop of 8 s is acknowledged at once, and the next one, if it is lost, takes 0.9 s.
Holdfast answers its six transmissions with a zero window, and the next one takes 6.6 s. Only an ACK for the uncommitted request stops that timer. The one other thing that
undoes a back-off is an ICMP error (RFC 6069). It was not tried, since some stacks abort on one.

**Made rarer.** Most such losses were in a short queue that the reopenings overflowed. These peers [now reopen first](../own-share.md#the-short-queues-lost-sessions), which took nine in ten of them away.

**Test.** `test_a_request_that_is_lost_after_an_outage_comes_again_promptly` in `tests/known/test_waits.py`,
which is expected to fail.

**Read in Linux 6.12 since.** Duplicate ACKs cannot draw a lone lost segment, because Linux counts no more of them than it has further segments in flight. The ICMP error
undoes one doubling, but only if a time-out has come behind an open window. So the filter would have to leave the first try unanswered, and then send an error for each doubling,
to peers whose SYN [looks like Linux's](../echo.md). The drill's legacy terminals send no options, and so cannot be told from the stacks that abort. That was not built.
