# BQ10. A session that finished during a resize answered its terminal's last message with a RST

Status: fixed

**Found by** an independent test of the clients and connectors, by a model that had not written them.

**How it showed.** Terminals sent a last message and a FIN while `holdfast reload` moved the table. About one in a thousand was reset with that message handled and unacknowledged. 0.5.0 did the same.

**Cause.** A commit that finds the table frozen is to be sent again with its session's state. If the session was closed first, that state was forgotten, and the entry finished at the old offset.

**Fix.** A session that has missed a call sends its state before its close, and a close that has to wait keeps that state with it.

**Test.** `tests/python/test_closes_in_a_resize.py`, seen to fail without the fix. It stops the daemon at each step of the move, since a first version that only raced the move passed anyway.

**Cost.** None.
