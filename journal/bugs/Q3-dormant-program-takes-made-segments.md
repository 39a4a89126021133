# Q3. If the daemon dies early in a resize, every segment that the filter makes is lost

Status: fixed

**Found by** an independent test of the fixes, by a model that had not written them. It is in 0.3.0 too.

**How it showed.** The daemon was killed after it had put the new programs on the loopback device's input, and before its output. Until a
daemon returned, commits without a reply were not acknowledged, and held sessions got no answer.

**Cause.** `hf_emit` was the one program that did not wait for its tables' turn. So the new one took the segments, with an empty table and
a check of the way out that no program of its own was there to answer.

**Fix.** It passes them on while an older generation has the turn. Unlike the other programs it still takes them once its turn has passed,
since a segment that slipped between the two would reach the host's input with the peer's address as its destination.

**Test.** `test_a_held_session_is_answered_at_every_step` in `tests/daemon/test_moves.py`.

**Cost.** Two more array lookups for each segment that the filter makes.
