# W6. A request that arrives in fragments during an outage waits for the peer's timer

Status: partly fixed

**Found by** an independent test of the protocol on the wire, by a model that had not written it.

**How it shows.** Terminals that do not set DF, behind a router with an MTU of 1,400, sent 2,000 bytes in a 15
s outage. Their replies came 12 s after the return, against 0.02 s without fragments.

**Cause.** The filter cannot verify a fragment's checksum, so it copies none. The new socket then has nothing
to acknowledge, and a pulse does not make Linux retransmit.

**Fix.** The filter keeps the first fragment of a held session's segment, in one buffer for each CPU. When the others follow in order, it turns the last one
into the whole packet, which is then checked and copied as any other. After an outage of 8 s, the finder's replies now come in 0.04 s. The buffer is erased at once, or by the CPU's
first packet after 0.5 s.

**Options that lost,** on paper. Unchecked bytes past the end of the input copy would need their own rules for freeing chunks. A hash of fragments would keep input that nobody erases.

**What is left.** Fragments that come out of order, or with another held session's first fragment between them, are dropped as before, and so is a segment over 2 KiB.
Each retransmission is another chance.

**Tests.** `test_a_request_that_came_in_fragments_reaches_the_replacement` in `tests/wire/test_packets.py`, and `tests/protocol/fragment_test.cpp`.

**Test of what is left.** [`left/reordered_fragments_wait.py`](../../tests/finds/left/reordered_fragments_wait.py) sends the last fragment first, and is expected to fail.
