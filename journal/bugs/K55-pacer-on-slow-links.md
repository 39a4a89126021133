# K55. The pacer fails on slow links

Status: fixed

**Found by** the developers, when they [measured the pacer](../paced-recovery.md).

**How it shows.** A recovery over a link of 400 packets a second took 15 and 18 s, where the link allows 1.2
s.

It still did in 0.4.0. With 1,000 sessions, 430 of them waiting, three runs took 4.8, 5.3 and 12.2 s. With 168 waiting, the link allows 0.45 s and so the
required time applies, but two runs took 2.3 and 2.7 s. The machine's load was about 90.

**Cause.** A capture shows 1,000 to 2,400 empty segments a second for 5 s, against about 300 with data. Most are the pairs of an ACK and a probe that repeat
a reopening, to idle sessions too, and their answers fill the link the other way. The smaller recovery is not paced at all, since fewer than 256 sessions wait.
The pacer also starts at 2,000 packets a second, and has one rate for all peers, so it does not follow one branch's slow link.

**Tried.** `journal/experiments/paced-recovery/small-recoveries.patch` paces from 64 waiting sessions on, and starts at two packets a second for each, with no floor of 2,000.
With about 175 waiting and a load of 55, three runs took 1.01, 2.43 and 0.76 s, against 2.70, 2.16 and 2.42 s without it. The slow one had the counts of an unpaced recovery,
which was not traced. The patch is not in, since it would also slow every recovery of 64 to 1,000 sessions on a fast link, and that was not measured.

**Fix.** The repeats wait for the meter, the panel's size and rate follow the number of sessions, and pacing starts at 32 sessions and 400 packets a second.
The two recoveries [then took 1.42 and 0.60 s](../mending-the-pacer.md).

**Tests.** `Pacer.ASlowLinkIsNeitherFilledWithProbesNorLeftIdle`, `Queue.TheRepeatOfAReopeningWaitsForCredit`, and `test_a_slow_link_resumes_in_the_required_time` in
`tests/drill/test_paced_recovery.py`.

**Cost.** On a wide link with a long round trip, the first replies of 32 to 800 sessions can now take up to 0.4 s.
