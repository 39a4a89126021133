# U83. An upstream that was closed for its silence is not dialled again

Status: fixed

**Found by** an independent test of the connectors, by a model that had not written them.

**How it shows.** A firewall forgets the connection to an upstream, and lets new ones pass. The application notices the silence and calls `close()`, as Netty's stock handlers do. It then has no upstream until TCP gives up, which takes
about 15 minutes by default. With `abort()` it is dialled again at once.

**Cause.** The FIN is never acknowledged, so the session has not ended, and `Upstreams::can_serve` keeps its place taken.

**Fix.** An upstream that was closed 30 s ago is reset if its TCP has answered none of our retransmissions or probes for that long. One that is slow, or is restarting behind Holdfast, answers with a zero window and is left alone.
What it had not acknowledged is listed by the closed step, or kept as rows for a handler.

**Options that lost,** on paper. Dialling beside the closing connection breaks the promise that a handler gets `on_close` first. It also lets new requests overtake those that the old connection has yet to deliver.
A bare time limit would drop the output of an upstream that is only slow. A few seconds would do for a firewall, but would turn every short outage of the path into a reset.

**Test.** `test_a_silent_upstream_that_was_closed_is_dialled_again` in `tests/known/test_handlers.py` was an expected failure. It allowed 6 s from the close, and now allows those 30 s more.

**Cost.** Output that a longer outage of the path would only have delayed is now listed as undelivered.
