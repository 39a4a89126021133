# BS1. A mirror that hung was not given up while the loop read records from it

Status: fixed

**Found by** an independent test of the fix of [AA1](AA1-hung-mirror-stalls-the-store.md), by a model that had not written it.

**How it showed.** The directory had once been repaired from the mirror. When the mirror later hung, and the back end took a backlog that had left the page cache, all 16 terminals waited until the disk answered.

**Cause.** Records were read first from whichever copy had been the source of the last repair, and the loop does that reading itself.

**Fix.** They are read first from the directory whenever that works. The mirror is asked only for a record that the directory lacks.

**Test.** `Remaking.LeavesTheLoopReadingNothingFromTheMirrorWhoseDiskMayHang`.

**Cost.** None.
