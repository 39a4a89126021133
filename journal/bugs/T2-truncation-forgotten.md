# T2. A restart turned `tls_truncated` into `finished`

Status: fixed

An independent test of TLS found it, by a model that had not written it.
An input ended by a bare FIN, and the gateway was killed before the closed step was committed. The step came again as `finished`, so a batch
that had been cut off passed as whole.

Only the code that closed the socket gave that verdict, and the version record knows only that TCP finished. Every ending now passes through
`StreamCore::tls_verdict()`, which reads only the saved state. `test_the_verdict_tells_a_cut_input_from_a_whole_one_after_a_restart_too` in `tests/tls/test_endings.py` shows it.

That test also failed once in another way: after the restart, a session that had finished listed its last reply as unacknowledged, since the
kill had come before that acknowledgment was saved. A session that is judged `finished` now counts all of its output as acknowledged, with or without TLS.
