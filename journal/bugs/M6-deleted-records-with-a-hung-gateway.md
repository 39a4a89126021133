# M6. Deleting the version records while the gateway hung cost its sessions

Status: fixed

An independent test of the latest fixes, by a model that had not written them, found it. The fix of
[O13](O13-records-not-written-anew.md) left a served store's records to its owner, and closed the only
other copy. The daemon now keeps the deleted file open until each such owner has fetched the new one. If
an owner dies or is fenced first, the daemon copies that store's records, which can no longer change in
any way that a peer sees.

`test_a_file_that_is_deleted_while_the_gateway_hangs_costs_no_session` in `tests/daemon/test_records.py`
shows it. The copy makes no compare-and-swap, so if another worker takes the same free place at that
very moment, one of the two sessions loses its record and is reset.
