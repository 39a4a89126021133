# K24. One of 60,000 sessions had no reply 36 s after the last fault

Status: open

**Found by** [a whole test run on a busy machine](../checking-the-tests.md).

**How it shows.** It came once, after six faults, two of them with the table lost. The peer had no timestamps,
and 207 bytes unacknowledged.

**Cause.** It is not known. It fits [a backed-off timer](K33-backed-off-timer-stays.md), or [an ignored
reopening](W3-reopening-below-wl1.md), which has since been fixed.

**To try.** Run it again with a capture.

**Test.** No test shows it. It was seen once, with no capture, and needs 60,000 sessions on an overloaded
machine.
