# K31. Several hangs and losses that were each seen once

Status: open

**Found by** the developers' own runs, at 0.2.0 or just after.

**How it shows.** A terminal with tiny buffers hung under AddressSanitizer, and five bulk sessions were
[unanswered at a drill's deadline](../test-time.md). One was [unanswered on a narrow link](../states.md).
[Changes of the table's layout](../table-layout-changes.md) on an overloaded host lost 57 and 277 sessions.

**Cause.** It is not known. They need not share one.

**To try.** Repeat those runs with a capture.

**Test.** No test shows it. None was captured, and the code has changed much since.
