# BI7. A start spent the disk's last room on parting hard links

Status: fixed

**Found by** an independent test of the operator's tools and procedures, by a model that had not written them.

**How it showed.** With 45 MiB free, a restart after `cp -al` left at most 5 MiB, and requests then waited.

It came from the first fix of [FR3](FR3-hard-link-backup-is-admitted.md), whose account has the cause, the fix and the tests.
