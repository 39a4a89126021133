# F5. `holdfast check` passed a file with which the daemon would not start

Status: fixed

An independent test of the operator's tools, by a model that had not written them, found it. After the
restart no gateway could resume.

`check` never looked at the running filter. It now makes the daemon's own tests of the services and the
mark against the table, and counts the entries against `max_sessions`.
`test_check_fails_a_file_with_which_no_daemon_would_start` in `tests/daemon/test_upkeep.py` shows it.

No check can vouch for `input_copy_mib`, since the copy is as full as the peers make it at the moment of the
start. So a daemon that starts with too small a value keeps the running one until a reload, and logs that.
That costs a scan of the copy at a start that shrinks it. If the copy outgrows the new size between that scan
and the move, the start fails, and the unit's next one scans again.
`test_a_daemon_starts_with_an_input_copy_too_small_for_what_is_held` in the same file shows it.

A daemon that is restarted with a file that `check` has failed still refuses to start.
