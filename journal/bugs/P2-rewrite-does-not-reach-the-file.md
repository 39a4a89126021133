# P2. On ext4, one failed write makes later synced data vanish at a reboot

Status: fixed

**Found by** an independent test of power cuts and disk errors, in a guest, by a model that had not written the store.

This file is also the account of P6.

**How it showed.** After one failed write to new blocks, rows that were later stored there, and synced, read as zeros after a reboot.

**Cause.** The failed pages stay in the cache as clean ones, and on recent kernels their extent stays marked as unwritten however often they are written again. The store trusted those pages.

**Fix.** Every sync of the store goes through `sync_data()`, which drops the file's cached pages when it fails. In case the process dies just then, an opener that finds a batch which was never noted as synced
drops that log's pages before it writes the batch again. Dropping all pages at every start would make each restart read the disk.

**The pieces.** At first, a kill between a failed sync of `pieces` and the next system call still left those pages. The lease now says when its holder is syncing that file, and an opener
that finds this drops its pages. `DiskError.AKillDuringASyncOfThePiecesHasTheirPagesDropped` failed without that. This part was not tried in a guest.

**Tests.** `DiskError.AFailedSyncDropsThatFilesCachedPages` and `DiskError.ABatchOfUnknownFateIsNotRewrittenThroughItsOldPages`. They check the calls, since only a guest can show the kernel's part. The finder's cases, in a guest, now lose nothing.

**Cost.** After a crash in the middle of a batch, the eraser reads that log from the disk.
