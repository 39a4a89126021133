# K19. A session is easier to reset blindly than on plain TCP

Status: partly fixed

**Found by** the developers, who listed it among the [departures from the
RFCs](../../docs/standards.md#validation).

**How it showed.** A RST counted at three sequence numbers, and not one. One of them was the end of the received data, which an injected
segment could set. Just after a table loss, any ACK for unsent data reset the session if its SEQ was within 64 KiB, which takes 2^16
guesses. The SYN-ACK that is made in an outage had an ISN that was not cryptographic.

**Cause.** Our last ACK, the end of the input and the socket's RCV.NXT differ until a commit, and a peer may
use any of them. A new table knows little of the peer.

**Fix.** Only a RST at our last ACK ends a session at once. One at the end of the input draws a challenge ACK, which a peer that has aborted
answers with the exact RST. A firewall may have forgotten the connection at the first RST, which had kept this cure from being built. So the
filter also sends eight probes, and believes the RST if the peer stays silent. Any segment from the peer clears it.

After a table loss, an ACK more than 64 KiB past the output no longer ends the session. Our output can never reach it, so it cannot lead to a
wrong byte. It draws a RST at that number, which only a peer that really has that output accepts. A blind reset now takes about 2^31 guesses.

The ISN adds the kernel's hash of the flow, which is SipHash with a secret key, to the random number.

**A cure that would not work.** Resetting for unsent output only on the answer to a probe gains nothing, since a probe is outstanding for nearly
all of that time.

**Tests.** In `tests/wire/test_resets.py`: `test_a_rst_counts_only_at_the_last_ack_while_the_peer_answers`,
`test_an_abort_with_uncommitted_input_ends_the_session` and `test_a_blind_ack_after_a_table_loss_is_survived`. Each failed without the fix.
`test_an_exact_reset_ends_the_session` covers the silent peer. No test can tell the new ISN from the old.

**Cost.** An abort with uncommitted input takes effect one round trip later, or 2 to 4 s later behind such a firewall, where it needs the
daemon or [a new dial](Z23-abort-locks-a-port-out.md). A peer that dials again from the same port within that round trip has to repeat its SYN.

**Limits.** A peer that answers no probe and sends nothing can still be reset at the second number. Until a rebuilt session is resumed, the
old rule for ACKs holds if it has no versions or over 2 GiB of output, because its record then gives no sure bound.

**Test of what is left.** [`left/silent_peer_is_reset_at_a_second_number.py`](../../tests/finds/left/silent_peer_is_reset_at_a_second_number.py) and [`left/stray_ack_resets_a_rebuilt_session.py`](../../tests/finds/left/stray_ack_resets_a_rebuilt_session.py) show the two limits, and are expected to fail.
