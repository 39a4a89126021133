# TL15. A confirmed send to a Stream that was shaking hands was lost in a crash

Status: fixed

**Found by** an independent test of TLS, by a model that had not written it.

**How it showed.** A relay forwarded a payment to a new upstream, confirmed both snapshots, and was killed during that handshake. The terminal had its
ACK, and no copy of the payment was left.

**Cause.** A snapshot held only records, and no record can be made before the handshake ends.

**Fix.** `room()` is zero during a handshake, so a relay that heeds it leaves the payment in the terminal's row. Text that is sent all the same is
encrypted into the snapshot, and the new `unsent()` gives it back once the session has ended. The program has to call that: the handshake itself still
cannot outlast a crash.

**Rejected.** Throwing from `send()` would break programs that greet on accept. A new format number would keep 0.5.0 from loading such a row after a
rollback, so the text lengthens the output's trailer instead.

**Test.** `test_a_stream_has_no_room_until_its_handshake_is_complete` in `tests/tls/test_python.py` failed before. So did the next test, which reads
the text back from a row.

**Cost.** A program that takes no room for a slow peer must now ask `handshaking()` first.
