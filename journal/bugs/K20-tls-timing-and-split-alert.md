# K20. TLS has no delay against timing attacks, and missed a split alert

Status: partly fixed

The documents of 0.3.0 admitted both. The saved state has no room for the first half of a TLS 1.2 alert, so one that came in two records went
unnoticed. A whole alert either ends the input or fails, so an alert record that does neither now resets the session.
`test_half_an_alert_is_refused` in `tests/tls/test_gateway.py` shows it.

The delay was not built. It matters only with CBC or RSA key exchange, which the default policy does not allow. It would have to hide the moment
of failure from the acknowledgments too, and to outlast a restart, so it needs a new state in both the server layer and `Stream`.
