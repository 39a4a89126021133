# Y21. A reset during the silence after a TLS failure made a loop spin

Status: fixed

**Found by** an independent test of the fixes, by a model that had not written them.

**How it showed.** A CBC terminal sent a bad record and then reset. A loop on `select()` used a whole core until the silence ended.

**Cause.** The stream's descriptor had hung up, but since [K20](K20-tls-timing-and-split-alert.md) `pump()` did not read that socket, and so never met its error.

**Fix.** It asks for the error, as it does after the input's end. A peer that has reset has nothing left to learn.

**Test.** `test_a_peer_that_resets_during_that_delay_ends_it` in `tests/tls/test_python.py` failed before.

**Cost.** None.
