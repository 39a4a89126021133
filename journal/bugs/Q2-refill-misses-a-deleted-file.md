# Q2. A refill missed the records that a hung gateway still had in a deleted file

Status: fixed

An independent test of the latest fixes, by a model that had not written them, found it. The file of version records
was deleted while the gateway hung, and then the table was lost. All 200 sessions were reset.

The fix of [M6](M6-deleted-records-with-a-hung-gateway.md) keeps the deleted file for such an owner, but the
refill read only the new one. It now reads both. A reset had the same gap, and would have been undone by
that refill, so it now ends the record in both files.

`test_a_lost_table_is_refilled_from_a_deleted_file_that_a_hung_gateway_has` in
`tests/daemon/test_records.py` shows both. The fix costs nothing while no file is deleted. If the daemon ends
too before that gateway wakes, nothing holds the file but the gateway.
