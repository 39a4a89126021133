# F5. `holdfast check` passed a file with which the daemon would not start

Status: partly fixed

An independent test of the operator's tools, by a model that had not written them, found it. After the
restart no gateway could resume.

`check` never looked at the running filter. It now makes the daemon's own tests of the services and the
mark against the table, and counts the entries against `max_sessions`.
`test_check_fails_a_file_with_which_no_daemon_would_start` in `tests/daemon/test_upkeep.py` shows it.

A daemon that is restarted with such a file all the same still refuses to start, until the file is put
right. `check` does not compare `input_copy_mib` with the copy that is in use.

What is left is shown by `test_a_file_that_passes_the_check_starts_the_daemon` in `tests/known`, which is expected to fail.
