# TB2. A rule that passes SYNs does not stop an early reply

Status: partly fixed

**Found by** [an independent test](../reports/early-replies.md), at bf855a1a.

**How it shows.** In an outage, `tcp sport N tcp flags & syn == 0 drop` is added for a terminal whose request waits. With 261 sessions the request was answered. With 11, which are spliced first, it was not.
A rule that drops only segments with PSH was passed at both sizes, so that case does not come from early replies. Drops of the whole flow in the input, raw, conntrack and output chains all held.

**Cause.** The witness was a SYN. A splice also needs the handshake's ACK to pass, and an early reply did not.

**Fix.** [A second witness](../early-replies.md#the-hosts-input-rules) has ACK and PSH, and both have to pass. It costs one more local packet for each waiting session.

**Test.** `test_a_rule_that_passes_only_syns_stops_them`.

**What is left.** After an outage of 8 s [only SYNs are safe to send](TC8-witness-gets-a-terminal-banned.md), so the bug remains there.

The test's first form also required that the request stay unacknowledged, and failed. The filter counts a splice as done at the socket's SYN-ACK, so the library hands the copied request over and commits it,
and only the reply waits for the handshake's ACK. That comes from the splice, and needs no early reply. `settle` could wait until the socket has left SYN-RECEIVED, but each failed attempt would then start a new hold.
