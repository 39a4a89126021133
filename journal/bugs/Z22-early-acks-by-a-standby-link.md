# Z22. A standby link without the filter let early ACKs out

Status: fixed

**Found by** an independent test of the fixes, by a model that had not written them.

**Cause.** It was the bare link of [Z21](Z21-standby-link-not-covered.md), which has the fix and the test.
