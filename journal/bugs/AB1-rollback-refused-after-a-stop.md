# AB1. The daemon's rollback can be refused although the gateway has stopped

Status: partly fixed

**Found by** [an independent test](../reports/cures-of-0.5.0.md), once in an audit, and then in 1 of 17 rollbacks that looked for it.

**How it showed.** A gateway on Streams was killed a few seconds after a table loss, on a lossy link, and the daemon was stopped at once. The daemon of 0.4.0 then exited with
"a value of session.splice.seq_shift does not fit", and did so again 2 s later. It changed nothing. Once this release's daemon had run for a second, all 211 sessions were held, and the old one started.

**Cause.** A session is held when the filter sees its socket end, or else at the next sweep. That sweep is put off for 0.1 s after a death, although `holdfast status` already counts the session as held.
A daemon that was stopped in between left an entry with a [shifted socket](../shifted-numbers.md). With no route to the peer, a socket's last segment never reaches the filter, and that gave the same message in 3 of 3 runs.
Fifty earlier staged cases had all let that segment through. That the audit's run lost one in this way is only inferred.

**Fix.** A daemon that stops first holds every session whose owner it knows to be gone.

**What is left.** The old daemon is still refused if such a gateway dies after the daemon has stopped, or before the daemon has seen its death. The manual's order of steps avoids both.

**Test.** `test_going_back_works_at_once_although_the_filter_saw_no_socket_end` in `tests/releases/test_shifted_sockets.py`. Beside it, `test_going_back_works_if_the_gateway_ends_unseen_after_the_daemon` is expected to fail.

**Cost.** A stop reads the table once more, while it still serves. That takes about 0.1 s for a large one.
