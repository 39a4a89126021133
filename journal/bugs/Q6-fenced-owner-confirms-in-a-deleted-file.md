# Q6. A fenced owner's confirmation succeeded in a deleted file, and it paid again

Status: fixed

An independent test of the latest fixes, by a model that had not written them, found it. An owner hung with a request
in hand, the file of version records was deleted, and a successor took over and paid. When the first woke, its
`confirm()` succeeded, and it paid too.

What fences an owner is that its successor swaps the very cell that it would swap. The fix of
[M6](M6-deleted-records-with-a-hung-gateway.md) copied the records to a new file, and left them valid in the
old one. It assumed that a fenced owner can do nothing that matters, which holds only for the wire.

The daemon now revokes each record before it copies it (`RecordFile::revoke`). It has no mapping, and so no
compare-and-swap. Reading the cell and then overwriting it would lose a confirmation that came in between, and
the copy could then admit a stale store. So it first sets a spare bit with a write of one byte, which makes
every swap fail and destroys nothing. Then it reads the cell, and writes it back with the next incarnation, so
that the owner's error is `fenced`. This works for the library of 0.3.0 too.

`test_a_fenced_owner_confirms_nothing_in_a_deleted_file` in `tests/daemon/test_records.py` shows it, and
`RecordRevocation` in `tests/daemon/record_revocation_test.cpp` races the two. The fix costs a few system calls
for each such record.
