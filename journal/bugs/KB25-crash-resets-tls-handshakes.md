# KB25. A crash resets the TLS handshakes that are under way

Status: open

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. That reading did not reproduce it.

**How it shows.** A crash resets every TLS handshake that is under way.
The manual states this exception to promise 3.

**Cause.** A handshake's state is inside libssl, and is not saved.

**What a cure would take.** None was built. libssl cannot export a handshake, so a successor would have to replay it from the saved input with the same random numbers. That needs a generator of our own for each handshake, which OpenSSL 3 offers only through a
provider in a separate library context. The replay would differ after any change of libssl, the certificate or the options, and a second signature with the same random number can give the private key away. So each replayed byte would have to be
checked against the saved output before any was sent.

**Why it stays.** No application data has been acknowledged by then, so the terminal loses nothing by dialling again.

**Test.** `test_a_handshake_outlasts_a_crash` in `tests/tls/test_gateway.py` is expected to fail, and the test before it asserts the present behaviour.
