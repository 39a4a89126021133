# W10. A fragmented upload on a lossy link all but stops

Status: fixed

**Found by** an independent test of the protocol on the wire, by a model that had not written it.

**How it showed.** Behind a router that fragments, with 3% loss, a few of 20 uploads of 300 kB were unfinished after 40 s. Their retransmission timers had grown to 40 s.

**Cause.** The filter cannot check a fragment, so it took no TSval from one. Each commit's ACK echoed the last whole segment, and the peer took that age for a round trip.

**Fix.** When the socket's ACK advances and it echoes a newer TSval than the filter's, the filter takes that. An equal one is left alone, since it would end the ageing of a stale echo. So is any
while the filter knows no TSval, as after a table loss: the socket's may be minutes old, and would spoil the estimate of the peer's clock rate.

**Test.** `Live.ACommitEchoesTheTsvalOfInputThatCameInFragments`.

**Cost.** One comparison for each of the socket's new ACKs.
