# D8. A running daemon did not replace its deleted or damaged files

Status: fixed

An independent test of the daemon and the host, by a model that had not written them, found it.

The daemon set its files up once. Twice a second it now makes the control socket again if that has been
deleted, replaces a file of version records whose header is damaged, and hangs up on the owners of a
file that has been replaced, so that they fetch the new one.
`test_a_deleted_control_socket_is_made_again` in `tests/daemon/test_upkeep.py` shows the first.

[O13](O13-records-not-written-anew.md) has the account of the file of records, deleted or damaged, with its tests and cost.
