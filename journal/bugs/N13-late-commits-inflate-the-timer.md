# N13. Late commits lengthen a peer's timer, and input that is lost with the table then waits for it

Status: open

**Found by** the test suite. Seed 4 of `test_a_random_walk_keeps_the_promises` missed its 60 s once, on a loaded machine, after about seven full runs had passed.

**How it shows.** A Linux peer with timestamps and SACK, on a link that lost nothing, sent its input again only after some 40 s. It then sent four new segments, and was silent
for the 18 s that the capture still covered. No capture shows a wrong byte or an early ACK.

**Cause.** The application commits a long flight a little at a time. Each ACK restarts the peer's timer, so nothing is retransmitted, and each covers segments that were sent only once.
Linux takes their age for a round trip, and prefers it to the timestamp echo. In replays of that seed the smoothed round trip reached 9 s, and the timeout 38 s with no back-off.
That does no harm until the input is lost with the table, and only the timer sends it again.

The second wait was not reproduced, so this part is a reading of the capture. After a timeout, F-RTO (RFC 5682) tries new data first. We send no SACK block for it, so the peer waits for
another timeout, as after [any loss](R1-stale-retry-clock.md). Two such timeouts take more than a minute.

**How often.** Seed 4 was replayed with up to 16 runs at once, beside other load.

| | Runs | Missed the limit | Took over 15 s for the last exchange | The longest |
|---|---|---|---|---|
| 0.3.0 | 150 | 0 | 3 | 26 s |
| 0.4.0 | 72 | 0 | 3 | 46 s |

In all six the smoothed round trip was over 2.5 s. The counts are too small to say whether 0.4.0 meets it more often, or waits longer. The test below gives the peer the same timeout
on both, 13.5 s after 7 s of commits.

**Wrong guesses.** The peer seemed to have no SACK, and our ACKs, whose window grew each time, seemed to miss a fast retransmit for that reason. But that seed agrees SACK, and Linux
then ignores bare duplicate ACKs anyway. One long wait for a commit does not do it either: the peer times out, and takes no sample from what it has sent again. Longer outages
did not bring it on in 30 runs.

**Why it is open.** An ACK cannot leave before its commit, and the peer does not look at the echo for such an ACK, so I know of no small cure. Keeping ACKs back until the peer
retransmits would avoid the samples, and would slow every such upload. An application avoids it by committing all that it has read at once.

**On the wire.** [Beside a stopped plain server](../experiments/plain-controls/test_controls.py) that reads as slowly, all 60,000 bytes are acknowledged within a millisecond, and the peer's timeout
stays at 0.2 s. With Holdfast it reaches 12.8 s. Each sample is the time from a segment to its commit, which promise 1 makes the least possible.

**Tests.** `test_late_commits_do_not_slow_the_recovery_from_a_table_loss` in `tests/known/test_waits.py` is expected to fail, and did in 12 of 12 runs.

The random walk keeps its limit. It reports a miss as an expected failure only if all the output has arrived, and the peer has a smoothed round trip of over 1 s and a timeout of over 15 s.
The input must then still arrive, each step within a minute plus that timeout, with no early ACK and nothing worse than a stall. In staged cases, a miss with an ordinary timer and a
hang with a long one both still failed.
