# B15. A bad TLS record beside the Finished gave `on_close` with no `on_open`

Status: fixed

**Found by** an independent test of the clients and connectors, by a model that had not written them.

**How it showed.** In 5 of 5 trials.

**Cause.** `on_open` was skipped for a link that was ending, and `on_close` only for one whose handshake was incomplete.

**Fix.** A link remembers whether the handler has been told of it, and gets no other callback if not.

**Tests.** `tests/tls/test_callbacks.py`: `test_a_session_that_fails_along_with_its_handshake_gets_no_callback`.

**Cost.** None.
