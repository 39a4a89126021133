# AP2. A connection from a reused port overtakes one that opened in the same tick

Status: partly fixed

**Found by** an independent test of the order of connections, by a model that had not written it.

**How it shows.** A terminal dialled, sent a request and at once dialled again. In 25 of 17,296 requests, the second connection's was handled first. No crash was needed.

**Cause.** A session's line in the roll breaks ties between openings. A session that replaced an ended one with the same ports inherited its line, and so its old place.

**Fix.** It takes a new line, and gives the old one up.

**What is left.** It keeps the old line if the ended session still owes input, because the two share one. A table loss also forgets the order within a tick.

**Test.** `test_a_reused_port_gives_a_connection_no_earlier_place` in `tests/order/test_connections.py`.

**Cost.** Such an opening makes two more changes to a map.
