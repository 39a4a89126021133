# T6. A TLS 1.3 peer that padded its records was reset when the application was behind

Status: fixed

An independent test of TLS found it, by a model that had not written it.
With short lines padded to 16 KiB, half of the sessions were reset. Records are kept while any of their data is unconsumed, and the limit on
them counted what the open window had let in.

Passing that limit now closes the window, as too much clear text does. The session is reset, as `message_too_long`, only if the application
can consume none of it. `test_a_peer_that_pads_its_records_is_made_to_wait` in `tests/tls/test_endings.py` shows it, and the next test shows that
memory stays bounded.
