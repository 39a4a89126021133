# KB25. A crash resets the TLS handshakes that are under way

Status: open

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. That reading did not reproduce it.

**How it shows.** A crash resets every TLS handshake that is under way.
The manual states this exception to promise 3.

**Cause.** A handshake's state is inside libssl, and is not saved.

**To try.** Save the handshake's random seed and input, and replay them.

**Test.** None is expected to fail. `tests/tls/test_gateway.py` asserts the present behaviour.
