# U85. A paused stream that was not protected never heard of its peer's reset

Status: fixed

**Found by** an independent test of the clients, by a model that had not written them.

**How it showed.** With `plain`, a loop on `select()` used a whole core, and the stream had no error.

**Cause.** With no filter to hold the window, a paused socket is not read. Its descriptor had hung up, as in [Y21](Y21-silence-spins.md), and nothing met the error.

**Fix.** Such a socket is read again once it has an error. Only asking for the error, as Y21 does, would have dropped the input that the kernel had acknowledged.

**Test.** `test_a_paused_stream_that_is_not_protected_hears_of_a_reset` in `tests/python/test_waiting_messages.py` failed before.

**Cost.** One system call for each `pump()` of a paused stream that is not protected.
