# BI8. After a backup of hard links, a takeover copied the whole store

Status: fixed

**Found by** an independent test of the operator's tools and procedures, by a model that had not written them.

**How it showed.** With 450 MB of rows, a takeover stalled for 2.4 to 4.3 s in place of 0.5 s, and took twice the memory.

It came from the first fix of [FR3](FR3-hard-link-backup-is-admitted.md), whose account has the cause, the fix and the tests.
