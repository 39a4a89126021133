# BS2. A mirror that had hung was not made again on a new disk

Status: fixed

**Found by** an independent test of the fix of [AA1](AA1-hung-mirror-stalls-the-store.md), by a model that had not written it.

**How it showed.** The hung disk was replaced as the manual says, and the store stayed on one copy with nothing logged.

**Cause.** The remaking began by waiting for the old writer, which was stuck in the old disk.

**Fix.** Once the path no longer leads to that writer's lease, both are set aside until the thread ends. It can reach only the old disk.

**Test.** `OnAnotherDisk.AMirrorThatHangsForGoodIsMadeAgainOnItsReplacement`.

**Cost.** None. A stop still waits for that thread.
