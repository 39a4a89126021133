# Q8. An owner that was fenced just after it had fetched a new file lost its records

Status: partly fixed

An independent test of the latest fixes, by a model that had not written them, found it. The file of version records
was deleted while the gateway hung, and the gateway woke 40 ms after a take-over had begun. One worker's 200
sessions were reset as `no_record`.

The fix of [M6](M6-deleted-records-with-a-hung-gateway.md) let go of the deleted file at the owner's hello, but
the owner moves its records only afterwards. The daemon now keeps the file until no open session of that store
has a record in it, which it checks twice a second. If the owner dies or is fenced first, the daemon moves the
rest. A record that the owner has taken out of one file, and not yet put into the other, can still be missed,
and that one session is then reset.

`test_an_owner_that_is_fenced_before_it_has_moved_its_records_loses_none` in `tests/daemon/test_records.py`
shows it, and `test_a_deleted_file_is_closed_once_its_records_have_moved` shows that the room comes back.

**Test of what is left.** There is none. The miss was found by reading and has never been seen. It needs an owner that stops for good between two writes to shared memory, and the unchanged programs cannot be stopped there from outside without a debugger.
