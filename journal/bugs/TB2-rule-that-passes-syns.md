# TB2. A rule that passes SYNs does not stop an early reply

Status: open

**Found by** [an independent test](../reports/early-replies.md), at bf855a1a.

**How it shows.** In an outage, `tcp sport N tcp flags & syn == 0 drop` is added for a terminal whose request waits. With 261 sessions the request was answered. With 11, which are spliced first, it was not.
A rule that drops only segments with PSH was passed at both sizes, so that case does not come from early replies. Drops of the whole flow in the input, raw, conntrack and output chains all held.

**Cause.** The witness is a SYN. A splice also needs the handshake's ACK to pass, and an early reply does not.

**What is left to try.** A second witness without SYN, which conntrack must not take for an invalid segment. There is no test yet.
