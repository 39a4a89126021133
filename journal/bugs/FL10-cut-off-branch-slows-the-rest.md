# FL10. Terminals that were cut off slowed the recovery of the others

Status: fixed

**Found by** a test of a fleet with several faults at once.

**How it showed.** 30% of the terminals were cut off for 3 s as the gateway returned, and the others' round trip rose by 8 ms. The reachable ones
waited 4.6 to 5.0 s, against about 1 s.

**Cause.** The pacer took the missed probes, together with that delay, for a full queue.

**Fix.** While many first replies are unacknowledged, a missed probe [is a loss only if its peer answers the next](../mending-the-pacer.md).

**Test.** `Pacer.NorAreUnreachablePeersOnASlightlyLongerRoute` in `tests/daemon/pacer_test.cpp`. The finder's case on the kernel was not run again.

**Cost.** If over an eighth of the peers are unreachable, the reopenings wait half a second for them.
