# AS1. The ACK waits for a time-out although the hole has filled

Status: fixed

**Found by** running the tests of table loss with `drop-state` made 7 s slower. Seed 11 of `tests/wire/test_random.py` then failed in 2 of 17 runs.

**How it showed.** The application had read and committed all 249,404 bytes, but every ACK stayed at 24,644 for 20 s. The peer's timer had backed off to 35 s. Nothing was lost.

**Cause.** [Rule 2 for long holes](../long-holes.md#the-rules) keeps the ACK until the peer times out. It was reviewed only when a segment began at or before that ACK. If the peer's other segments
filled the hole first, the rule outlived its reason. The cause was read from the capture and the code; the entry itself was not dumped.

**Cure.** The rule also ends when the socket's own ACK shows that no long hole is left.

**Test.** `Holes.TheAckWaitsNoLongerOnceTheHoleHasFilled` in `tests/protocol/hole_test.cpp`, which failed without the cure. With it, the slowed walk passed 48 runs of 48.
