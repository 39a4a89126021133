# K8. A bare `Session` without versions resumed an old store with the wrong contents

Status: fixed

The documents of 0.3.0 admitted it, and an independent test of streams reproduced it.
The terminal read `NEW Answer`, half from each of two stores that covered the same offsets. Offsets show length and not content, so nothing
can tell such stores apart, and a new session had no versions by default.

The default has changed. A commit or write that no confirmed version covers fails with `unconfirmed`. So does the resume of a position that
has no version, which also catches a program that writes to the descriptor itself. Neither ends the session. An owner that is opened
`without_versions` behaves as before, by its own choice, and tickets from 0.2.0 still resume.

`test_a_bare_session_needs_versions_unless_its_owner_does_without` in `tests/python/test_client.py` shows it. The cost is that a program
without versions must add them, or the option, before it is upgraded.
