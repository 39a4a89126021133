# K19. A session is easier to reset blindly than on plain TCP

Status: open

**Found by** the developers, who listed it among the [departures from the
RFCs](../../docs/standards.md#validation).

**How it shows.** A RST counts at three sequence numbers, and not one. Just after a table loss, an ACK for
unsent data within 64 KiB resets the session, and the first segment in the window is trusted. The SYN-ACK that
is made in an outage has an ISN that is not cryptographic.

**Cause.** Our last ACK, the end of the input and the socket's RCV.NXT differ until a commit, and a peer may
use any of them. A new table knows little of the peer.

**To try.** Take a RST only at the last ACK, since a challenge ACK draws that one from a peer that has
aborted. Key the ISN's hash. Reset for unsent output only on the answer to a probe.

The first of those was weighed and not built. A peer that aborts with uncommitted input sends its one RST at the end of that input, which
is where plain TCP takes it. If a firewall on the path forgets the connection at that RST, a challenge ACK draws no second one, and the session
would stay live after an ordinary abort. With nothing uncommitted, the three numbers are equal but for a delayed ACK.

**Test.** `test_a_rst_counts_only_at_the_last_ack` in `tests/known/test_endings.py`, which is expected to
fail. It covers only the RST.
