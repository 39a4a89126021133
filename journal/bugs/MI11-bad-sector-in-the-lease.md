# MI11. One unreadable block in `lease` or `blame` stopped the store

Status: partly fixed

**Found by** an independent test of the store and its mirror at 0.5.0, by a model that had not written the product.

**How it showed.** Every start failed with an I/O error that named no file, although the mirror was sound, and ten payments stayed in the store.

**Cause.** Mapping the file threw. The disk as a whole was found sound, so the copies did not change roles.

**Fix.** An unreadable `blame` is made again, since it only counts crashes. An unreadable lease counts as a failed disk, so the mirror leads. The error names the file.

An inner mirror cannot lead, and replacing the lease would not fence its living holder. So an unreadable block of a lease is first overwritten in place with zeros, which is how a disk comes to remap a
sector. That is done under a lock on the whole file, which is granted only if the lease has no holder. All that is lost is a note and the signs of life, which no recovery depends on.

**What is left.** If the disk also refuses to write that block, a store with an inner mirror starts only once the operator has removed the file that the error names.
`test_a_lease_that_stays_unreadable_stops_no_start_with_the_default_mirror` in `tests/known/test_stores.py` is expected to fail.

**Tests.** `test_one_unreadable_block_of_a_mapped_file_stops_no_start` in `tests/server/test_failed_directory.py`, and `BadLease.IsOverwrittenOnceItHasNoHolder`. That a real drive remaps the sector was not tried.

**Cost.** Each start maps the leases once more. If the block cannot be written, the store serves with one copy, and raises that alert, until the bad lease is removed.
