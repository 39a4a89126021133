# TL11. A long greeting stopped an unprotected Stream's handshake for ever

Status: fixed

**Found by** an independent test of TLS, by a model that had not written it.

**How it showed.** A terminal outside the `canary` got none of the 300 KiB that were sent on accept.

**Cause.** The waiting output paused the input, and a paused socket without the filter is not read.

**Fix.** A Stream that is shaking hands is never paused.

**Test.** `test_a_long_greeting_does_not_stop_an_unprotected_handshake` in `tests/tls/test_python.py` failed before.

**Cost.** None.
