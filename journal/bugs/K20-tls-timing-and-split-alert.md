# K20. TLS had no delay against timing attacks, and missed a split alert

Status: fixed

The documents of 0.3.0 admitted both. The saved state has no room for the first half of a TLS 1.2 alert, so one that came in two records went
unnoticed. A whole alert either ends the input or fails, so an alert record that does neither now resets the session.
`test_half_an_alert_is_refused` in `tests/tls/test_gateway.py` shows it.

A failure in a suite with CBC or RSA key exchange was answered at once, so its timing could tell an attacker about padding. Such a session now
falls silent for a random 10 to 30 s, and is then reset. It reads, acknowledges and encrypts nothing more, since an ACK
would show the moment as well as a RST. No state is saved for this: a successor meets the same bad record, or an unfinished handshake, and resets
the session at its start, which has nothing to do with that moment.

Handing the socket to the owner for a later reset would have spared the server layer and `Stream` a timer each. It was rejected on paper, because
those sockets would escape the limit on sessions.

`test_the_reset_is_delayed_with_cbc_and_with_rsa_key_exchange` in `tests/tls/test_blinding.py` shows it, and so does
`test_a_stream_delays_the_reset_for_a_bad_cbc_record_and_is_woken_for_it` in `tests/tls/test_python.py`, which failed before. The cost is that an old
terminal whose record is damaged waits that long before it can dial again. The default policy has no such suite.
