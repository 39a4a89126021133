# Q28. One absent terminal made every session that lost its socket wait for seconds

Status: fixed

**Found by** an independent test of the protocol and the daemon, by a model that had not written them.

**How it showed.** A healthy session's socket was destroyed, and its next answer took 2.1 to 3.7 s.

**Cause.** It joined the rounds of those that had failed before, which are up to 2 s apart.

**Fix.** It is tried at once, and joins them only if that fails.

**Test.** `test_a_session_that_loses_its_socket_waits_for_no_round_of_retries` in `tests/server/test_absent_peers.py`, which failed without the fix.

**Cost.** None.
