# AP2. A connection from a reused port overtakes one that opened in the same tick

Status: partly fixed

**Found by** an independent test of the order of connections, by a model that had not written it.

**How it shows.** A terminal dialled, sent a request and at once dialled again. In 25 of 17,296 requests, the second connection's was handled first. No crash was needed.

**Cause.** A session's line in the roll breaks ties between openings. A session that replaced an ended one with the same ports inherited its line, and so its old place.

**Fix.** It takes a new line, and gives the old one up.

That left two cases. The session kept the old line if the ended one still owed input, and a new table dealt out lines in any order.
A tie matters only if the earlier connection was established within the millisecond of its SYN, and the filter already noted that microsecond. It now breaks the tie, ahead of the line. The version record keeps it in its time of opening, so it outlives the table.

**What was rejected.** Giving the new session a line of its own in every case would have moved the ended one behind its successors.

**What is left.** A connection that nobody has accepted has no version record. After a table loss only its socket dates it, to a tick of the kernel, and nothing else on the host has its order among the sockets of other listeners.
A worker of release 0.5.0 still goes by the line. If one serves beside a newer worker, the two connections of such a tie can wait for each other until it is replaced. Both are known by reading alone.

**Tests.** `test_a_reused_port_gives_a_connection_no_earlier_place` and the two that follow it in `tests/order/test_connections.py`. Each failed before its fix.

**Cost.** Such an opening makes two more changes to a map. No format has changed.
