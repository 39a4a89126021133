# MI6. On a full XFS disk no worker could start

Status: fixed

**Found by** an independent test of the mirror, by a model that had not written it.

**How it showed.** Each replacement of a killed worker exited, and all sessions were reset when their hold ended.

**Cause.** Each opening reserved the blocks of `lease` and `blame` again, which a full XFS refuses even if the file has them.

**Fix.** That error is ignored if the file has the size and the blocks.

**Tests.** `Leases.OneThatHasItsBlocksIsTakenOnAFullDisk`.

**Cost.** None.
