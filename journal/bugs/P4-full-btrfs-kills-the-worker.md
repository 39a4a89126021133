# P4. On a full btrfs disk the worker dies of SIGBUS over and over

Status: partly fixed

**Found by** an independent test of power cuts and disk errors, in a guest, by a model that had not written the store.

**How it showed.** Another program filled the disk to its last block. About 250 workers died in 30 s, and no record was delivered. Nothing was lost.

**Cause.** `lease` is mapped, and btrfs reserves new room each time that a clean page is dirtied.

**The attempt that failed.** A new `lease` is now marked as not copied on write, as the file of version records already was. On Linux 6.12.100 the mark is set, and 243 workers still died: it
does not help a write through a mapping there. The mark stays, since it costs nothing.

**Writing to no mapped page on the store's disk** was built next, and [lost](../experiments/pages-in-memory/README.md): a standby of 0.5.0, or in another container, no longer replaced a frozen gateway.

On Linux 7.3 the same filling killed no worker in three runs. A snapshot of the volume brings the deaths back there, since it makes even a marked file be copied once.

**Fix.** The signal is caught, as for [MI12](MI12-dead-xfs-mirror-raises-sigbus.md), and the page becomes private zeros. The holder then asks the disk with a write call every 0.1 s whether it is only full. If so it
reads the fence's word from the file, treats each change to the store as waiting for room, and maps the page again once that call succeeds. No change can slip past a takeover, because announcing it on the zeros fails.
So the worker keeps its sessions and delivers its records, as on any other full disk.

**What is left, and why.** No start or takeover succeeds until there is room. A running 0.5.0 is fenced only by a write to that word, which is just what the disk refuses.

**Tests.** `test_a_worker_outlasts_a_full_disk_that_refuses_its_mapped_pages` in `tests/server/test_small_disks.py`, and `RefusedPage` in `tests/store/failure_test.cpp`.
`test_a_gateway_starts_on_a_full_btrfs_disk` in `tests/known/test_stores.py` shows the rest, and is expected to fail.

**Cost.** `lease` may grow by a byte. Once `blame` has been refused, that worker's crash is blamed on no request.
