# T4. A handshake that a TLS 1.3 upstream refused looked like a connection that had taken our messages

Status: fixed

An independent test of TLS found it, by a model that had not written it.
With an expired client certificate, the application got an opened step and sent a message. The upstream's TCP acknowledged it, so the closed
step did not list it.

A TLS 1.3 client finishes first, and a server that accepts it need send nothing, so the opened step cannot be avoided. What was sent now stays
in the closed step's list until the server's first sound record, or for 30 s. The manual says so.

`test_what_was_sent_to_an_upstream_that_refuses_our_certificate_is_listed` in `tests/tls/test_endings.py` shows it. The cost is that output to an
upstream that sends no ticket and no data is kept for those 30 s, and is listed if the connection ends in that time.
