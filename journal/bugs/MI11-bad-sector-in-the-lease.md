# MI11. One unreadable block in `lease` or `blame` stopped the store

Status: partly fixed

**Found by** an independent test of the store and its mirror at 0.5.0, by a model that had not written the product.

**How it showed.** Every start failed with an I/O error that named no file, although the mirror was sound, and ten payments stayed in the store.

**Cause.** Mapping the file threw. The disk as a whole was found sound, so the copies did not change roles.

**Fix.** An unreadable `blame` is made again, since it only counts crashes. An unreadable lease counts as a failed disk, so the mirror leads. The error names the file.

**What is unsound.** Replacing the lease would not fence its living holder.

**What is left.** An inner mirror cannot lead. Its store starts once the operator has stopped all its servers and removed the file that the error names.

**Tests.** `test_one_unreadable_block_of_a_mapped_file_stops_no_start` in `tests/server/test_failed_directory.py`.

**Cost.** Each start maps the leases once more. The store serves with one copy, and raises that alert, until the bad lease is removed.
