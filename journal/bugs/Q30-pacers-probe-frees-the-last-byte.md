# Q30. lwIP aborts in a paced recovery, with no packet lost

Status: fixed

**Found by** an independent test of the fixes, by a model that had not written them.

**How it showed.** Among 400 Linux terminals on 2 Mbit/s, lwIP ended with "persist ticking with empty send buffer" when one sync took 2.3 s.

**Cause.** The fix of [Z3](Z3-kept-byte-delays-a-request.md) took any answer to a probe for a sign that the peer had the open window. The daemon also probes to measure the round trip,
while the window is still zero.

**Fix.** An answer counts only while the timer is repeating an open window.

**Test.** `Queue.AnswersToThePacersProbesDoNotReleaseTheLastByte` in `tests/protocol`, which failed without the fix.

**Cost.** None.
