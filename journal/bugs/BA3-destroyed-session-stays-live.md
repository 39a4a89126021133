# BA3. A Session that is destroyed after both FINs is never held: it can be neither resumed nor reset

Status: fixed

**Found by** an independent test of the core, by a model that had not written it.

**How it showed.** There is no fault. A bare Session ends its output, and the terminal answers with a last message and its FIN. The application destroys the Session without committing that message, as after a failed transaction, and keeps running.

For the 20 s that the script watches, every `resume()` of 20 sessions failed with `session_owned`, `holdfast sessions` showed them as live, and no message was acknowledged. Without a resume (`RESUME=0`), none was reset, although the hold time was 5 s. Both failed in 3 of 3 runs.

If the terminal's FIN comes after the Session is destroyed, all 20 resume and are acknowledged, or with `RESUME=0` are reset.

**Cause.** A Session that is destroyed told the filter only through its socket's RST. A socket that has had both FINs, or has timed out, sends none. The entry stayed live for as long as its owner did, so no resume could arm it and no hold began.

**Fix.** If its output has ended or its socket has timed out, the destructor also says so in a call, `Op::let_go`. A daemon before 0.6.0 refuses that call, and behaves as before. A Stream's session goes the same way.

**Test.** `test_a_session_that_is_dropped_after_both_fins_can_be_resumed` in `tests/client/test_dropped.py` failed without the fix. The case of a time-out has no test.

**Cost.** One more call to the filter when such a Session is destroyed.
