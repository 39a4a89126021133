# KB26. Some peers give up in an outage of under 20 s

Status: partly fixed

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. That reading did not reproduce it.

**How it shows.** Peers with a short `TCP_USER_TIMEOUT`, and a closing NetX Duo, give up within a 20 s outage.
CO13 is the form that follows a jump in delay.

**Cause.** Such a peer limits the time for which data may stay unacknowledged, and promise 1 forbids that ACK.

**Test.** `test_a_peer_with_a_short_user_time_out_outlasts_an_outage` in `tests/known/test_peers.py`, which is expected to fail.

**Fixed.** The form that follows a jump in delay, as [CO13](CO13-quiet-terminal-gives-up.md).

**Left.** A peer that limits how long its data may stay unacknowledged still gives up at that limit. Only an ACK for uncommitted input would save it, so it needs a stand-in that stores input durably during an outage. That was not built.
