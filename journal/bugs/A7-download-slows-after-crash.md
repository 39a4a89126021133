# A7. A download on a long path slows down after a crash

Status: open

**Found by** an independent test of the core on unusual networks, by a model that had not written it.

**How it shows.** On a 300 ms link with no loss, the rest of 3 MB took 11.8 s after a crash of 0.1 s. On a new connection it took 3 s.

**Cause.** The filter answers the new socket's handshake at once, so the socket takes the round trip to be 0.02 ms. Its first timeout then comes
after 200 ms, which on a longer path ends its slow start. BBR keeps that minimum for 10 s, and sizes its window by it. Without timestamps, the
socket also takes the duplicate ACKs that its repeats draw for loss.

**A failed attempt.** The duplicate ACKs were thought to be the whole cause, and the filter was made to drop those that answer a repeat. It
helped little, and peers with timestamps turned out to be as slow, so it was undone. These are seconds for the rest of the download, one run
each on a busy machine, without and with timestamps:

| The host's congestion control | Before | With the attempt |
|---|---|---|
| Reno | 15.0, 14.9 | 14.9, 14.9 |
| CUBIC | 11.8, 10.7 | 8.3, 10.7 |
| BBR | 20.1, 17.1 | 16.7, 16.2 |

**To try.** End the new socket's handshake only when the peer has answered a probe, so that its first sample is a real one. That adds a round
trip to every resume, and needs another way for peers that do not answer. The ACKs for the earlier socket's flight would still come early.

**Test.** `test_a_download_without_timestamps_keeps_its_pace_through_a_crash` in `tests/known/test_waits.py`,
which is expected to fail.
