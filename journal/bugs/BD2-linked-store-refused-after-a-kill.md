# BD2. A kill in the first start after a reboot got the true store refused, if it had a backup of hard links

Status: fixed

**Found by** an independent test of the store, by a model that had not written it.

**How it showed.** The start had replaced the linked logs, and was killed before a batch had saved their new birth times. The next start took the store for a copy.

It came from the first fix of [FR3](FR3-hard-link-backup-is-admitted.md), whose account has the cause, the fix and the tests.
