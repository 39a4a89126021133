# OP1. A drain ends a long reply early, with an orderly FIN

Status: fixed

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it shows.** Each of 20 terminals got about 0.8 MB of a 2 MB reply and then a FIN, and `holdfast drain` succeeded.

**Cause.** A handler sends a long reply in parts, from `on_drain`. Between the parts it has no event waiting, so the drain took the session to be between messages.

**Fix.** The drain spares a session that has run out of room, until the handler has been told of new room and has left some unused.
A program that sends a reply's parts at its own pace is still misjudged, since the library cannot see that more will follow. That is KB6.

**Test.** `test_a_drain_lets_a_long_reply_finish` in `tests/daemon/test_health.py`. Without the fix its stream ended early.

**Cost.** A terminal that has stopped reading is not closed by a drain, which then fails after its patience.
