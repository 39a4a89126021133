# Q80. Output that strays onto a second link ends the hold of an unreachable terminal

Status: fixed

**Found by** an independent test of the fixes, by a model that had not written them.

**How it showed.** As in [Z20](Z20-probe-leaves-by-another-link.md), but a reply was unacknowledged when the service's link went down. The gateway restarted, and five of five
terminals were reset when the hold time was over.

**Cause.** Z20's fix trusted the interface that the socket had last used. The old socket's retransmission left by the management link's default route, which made that link the session's own.

**Fix.** The entry notes the socket's interface only when the peer acknowledges output that was first sent by it ([Z81](Z81-late-ack-credits-another-link.md)).

**Other designs.** Noting it at any segment from the peer fails if only the route has gone, since the peer's segments still arrive. Counting only the interface by which they arrive
would put off the RST of a session whose address is gone, on a host with asymmetric routes.

**Test.** `test_output_that_strays_onto_another_link_does_not_make_that_the_sessions_own` in `tests/wire/test_unanswered.py`, which failed without the fix.

**Cost.** Twelve bytes in each entry. On asymmetric routes, a session that has had no output acknowledged since an upgrade or a table loss knows no way out. If its address is then
gone for good, a silent peer's RST can wait for up to 15 minutes.
