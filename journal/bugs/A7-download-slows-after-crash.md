# A7. A download to a peer without timestamps slows down after a crash

Status: open

**Found by** an independent test of the core on unusual networks, by a model that had not written it.

**How it shows.** On a 300 ms link with no loss, the rest of 3 MB took 11.8 s after a crash of 0.1 s. With
timestamps, or on a new connection, it took 3 s.

**Cause.** The new socket sends again what is still in flight, and takes the duplicate ACKs for loss. Without
timestamps it cannot undo that, so its slow start ends at 11 segments.

**To try.** Keep from the new socket the duplicate ACKs that its repeats of an earlier socket's output draw.

**Test.** `test_a_download_without_timestamps_keeps_its_pace_through_a_crash` in `tests/known/test_waits.py`,
which is expected to fail.
