# S14. With TLS, `room()` was zero and `on_drain` never came

Status: fixed

**Found by** an independent test of the store and the handler layer, by a model that had not written the code.

**How it showed.** A reply of 65,500 bytes and a second request during its sync hung 35 to 40 of 40 terminals.

**Cause.** Sealing adds the records' own bytes to the output, and did not note that the room was gone.

**Fix.** `Link::seal()` notes it. It clears its bit in the list of unsealed links last, because noting is a change, which would
otherwise append to the list while the loop walks it.

**Tests.** `tests/tls/test_callbacks.py`.

**Cost.** None.
