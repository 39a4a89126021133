# N95. After the late answer of a rebuild, a peer ignores the reopened window

Status: fixed

**Found by** CI, in `test_no_queued_session_is_forgotten[table-loss]`, and as Q82 by an independent test of the fixes, which saw waits of up to 104 s.
It was a regression from the second fix of [N50](N50-late-answer-is-ignored.md), and no release has it.

**How it showed.** After a kill and then a table loss in a paced recovery, 4 of 1,050 Linux sessions sent nothing for over 30 s, with everything running. A capture
shows one of them, in offsets from where it begins:

```
3.629 peer > seq 0 len 200          a retransmission, which comes before the refill
3.891 host > seq 0  ack 400 win 0   the late answer
3.891 host > seq 63 ack 400 win 0   and its repeat from a new SEQ, which becomes the peer's SND.WL1
7.919 peer > seq 400 ack 0          it answers our probe
7.919 host > seq 0  ack 400 win 63  the reopening, which the peer ignores
8.968 peer > seq 400 ack 0          it echoes the reopening's timestamp, so the repeats end
```

**Cause.** The new table did not remember that it had used that SEQ. It goes past a lost table's SEQs only when the peer sends data or probes, or when the version record says so.
This peer's input had all been committed, so the late answer left it with nothing to retransmit. Only its window probe could have set things right. By our reading of Linux, that
comes after the backed-off time-out times 2 to the power of the back-off, which is about a minute after a 4 s outage.

**Fix.** The entry notes that it has sent that segment, and then treats the peer as one that the record names: the reopening leaves from the new band once the peer's window is known.

**A wrong guess.** The change that makes stored output wait for the peer's window ([N2](N2-probe-data-waits-for-the-timer.md)) was suspected first. No output was waiting.

**Why the simulation missed it.** The peer's probe does come in the end, and the check on the pace of a recovery was off once a segment had come before the refill.

**Test.** `LostWl1.SoIsAPeerWhoseInputCameBeforeTheRefill` in `tests/protocol/refill_test.cpp`, which failed without the fix. On a busy machine, with runs of both
builds side by side, the drill's scenario failed 20 times in 100 before the fix and never in 100 after it. Another 96 runs passed with a capture, and so did
50 of each of that test's other three cases.

**Cost.** Such a peer's window opens one tick later, 0.1 to 0.2 s, and its empty segments run ahead of the output until the next reply.
