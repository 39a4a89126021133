# W6. A request that arrives in fragments during an outage waits for the peer's timer

Status: open

**Found by** an independent test of the protocol on the wire, by a model that had not written it.

**How it shows.** Terminals that do not set DF, behind a router with an MTU of 1,400, sent 2,000 bytes in a 15
s outage. Their replies came 12 s after the return, against 0.02 s without fragments.

**Cause.** The filter cannot verify a fragment's checksum, so it copies none. The new socket then has nothing
to acknowledge, and a pulse does not make Linux retransmit.

**To try.** Copy fragments that arrive in order past the end of the input copy, and publish them once the
whole checksum is right. A first fragment must never be published alone.

**Test.** `test_a_request_that_came_in_fragments_reaches_the_replacement` in `tests/known/test_waits.py`,
which is expected to fail.
