# TL2. One TLS client could fill a worker without bound

Status: fixed

**Found by** an independent test of TLS, by a model that had not written it.

**How it showed.** A client sent one byte of a request, and then records with no data. The worker grew to 711 MiB under a `max_memory` of 64 MiB.

**Cause.** The engine counted only clear text, and applied [T6](T6-padded-records.md)'s limit only when a framing ran, which takes new clear text.

**Fix.** The limit is checked after every change to a session, and so before the read is saved or acknowledged. Batches, turns and `max_memory` count
the records' bytes, also those of an unfinished handshake. Records ahead of all unconsumed data are
dropped at each read. What libssl needs for each handshake is limited only by the number of sessions.

**Test.** `test_empty_records_behind_part_of_a_message_end_the_session` in `tests/tls/test_floods.py` failed before.

**Cost.** Sessions inside TLS reach `max_memory` a little sooner.
