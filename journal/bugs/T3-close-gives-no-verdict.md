# T3. A TLS peer that ended with `close()` got no verdict

Status: fixed

An independent test of TLS found it, by a model that had not written it.
With `close_notify` or without, such a session ended as `reset_by_peer`, because our own `close_notify` drew a RST from the closed socket.

That RST now counts as an orderly end if the input had ended and was consumed, and nothing but our `close_notify` is unacknowledged. A reply
that the peer never got still gives `reset_by_peer`. The start of the last record is found in the saved output, so no format changed. If the
process dies before it has saved the last acknowledgment, its successor says `reset_by_peer`, which is the safe side.

`test_the_verdict_tells_a_cut_input_from_a_whole_one_after_a_restart_too` in `tests/tls/test_endings.py` shows it, and the test after it shows the limit.
