# Q27. A link-local terminal waits for 15 minutes after its interface is made again

Status: partly fixed

**Found by** an independent test of the fixes, by a model that had not written them.

**How it showed.** The interface was made again with the same addresses in an outage. The terminal's request arrived, and 30 s into a hold of 6 s it had had
no answer.

**Cause.** The ticket names the old interface, so no socket can bind. The address was still the host's, so each attempt prolonged the hold. The filter's own
segments also left by the old interface.

**Fix.** A link-local peer is answered on the interface where it was last heard. Those segments leave, so [the hold ends](Q23-link-takes-the-address.md), with a RST.

**Test.** `test_a_link_local_peer_is_not_left_waiting_after_its_interface_is_made_again` in `tests/wire/test_unanswered.py`, which failed without the fix.

**Limit.** Such a session is reset and not resumed, since a link-local address on a new interface need not be the same peer.

**Test of what is left.** [`left/link_local_session_is_reset.py`](../../tests/finds/left/link_local_session_is_reset.py) requires a resume, and is expected to fail.
