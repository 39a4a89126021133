# MI12. A quiet server died of SIGBUS when a copy's XFS disk died

Status: fixed

**Found by** an independent test of the store and its mirror at 0.5.0, by a model that had not written the product.

**How it showed.** The mirror's XFS disk died just after its dirty pages had been written back, and the server ended at its next batch. On ext4 it served on.

**Cause.** The writer announces each write in the mapped lease, and a dead XFS refuses the page fault. That thread also blocked `SIGBUS`, so no handler could run.

**Fix.** The handler that guards the version records now guards `lease` and `blame` too. It replaces the mapping with private zeros, and marks it as lost. A lost
lease can no longer show a fence, so it allows no further write, and its copy has failed. A lost `blame` only forgets the count of crashes.

**What lost.** Serving on from the mirror once the directory's lease is lost would miss a successor that cannot reach the mirror. That server ends with an error,
and its supervisor or the next start changes the copies' roles. Pages in `/dev/shm` would not fence across containers.

**Tests.** `test_a_mapped_page_that_the_disk_refuses_kills_no_worker` in `tests/server/test_failed_directory.py`, which cuts the files short to raise the signal.

**Cost.** None.
