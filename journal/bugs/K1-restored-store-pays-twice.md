# K1. A restored store delivers unconfirmed records unmarked

Status: partly fixed

**Found by** the project's own documents, which admitted it.

**How it showed.** Nobody has staged it. By reading, a stale store marks the records of its last two batches as in doubt only while they are in a log.

**Causes and fixes.** A serving loop cannot move a batch's records to a file before it has confirmed them, because a checkpoint waits a second for its records. Two other paths were real.
- The erasure after a stop adds batches without waiting. It now runs only after a stop that has confirmed everything, since any other ends with an exception.
- A stale store with no sessions skipped the marking. It is now done whenever [the mark](O2-restore-goes-undetected.md) shows the store to be stale.

**What is left.** An opening that can confirm nothing, as with `plain`, moves an unconfirmed batch out of the last two. So does a restart in the middle of a checkpoint that is over a second late.

**Test.** None of its own.

**Cost.** None.
