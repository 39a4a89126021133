# E10. A Python release whose framing function raised reset every session

Status: fixed

**Found by** an independent test of steps, by a model that had not written the code.

**How it showed.** A typo in `measure` reset 50 of 50 sessions, and the rollback saved none.

**Cause.** The binding turned any exception into 'no message', which reset the session without probation.

**Fix.** The C interface has a result for 'the function raised', which is an exception in the library, and so is on
[probation](S9-bad-release-with-upstream.md). A session that is reset for it still has the reason `bad_message`.

**Wrong turns.** Putting every framing error on probation would let four malformed messages stop a quiet server.

**Tests.** `tests/steps/test_python_failures.py`:
`test_a_release_whose_framing_function_raises_leaves_the_sessions_for_a_rollback`.

**Cost.** A release with a wrong limit or length rule still resets its sessions. Their input is in the closed step's `bytes()`.
