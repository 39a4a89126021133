# X24. Under the daemon of 0.3.0, gateway-switch did not take a bad release back

Status: fixed

**Found by** an independent test of the fixes, by a model that had not written them.

**How it showed.** A release that failed in `on_start` stayed enabled, and all 20 terminals were reset. The script is a copy, so it outlives a rollback of Holdfast.

**Cause.** The fix of [V21](V21-switch-undone-by-an-absent-terminal.md) counted the sessions with `"resuming": false`, which that daemon never prints.

**Fix.** It counts all held sessions, less those with `"resuming": true`.

**Test.** `test_a_bad_release_is_taken_back_if_the_daemon_does_not_say_what_is_being_resumed` in `tests/daemon/test_switch.py`, which failed without the fix.

**Cost.** None. Under that daemon V21 remains.
