# U83. An upstream that was closed for its silence is not dialled again

Status: open

**Found by** an independent test of the connectors, by a model that had not written them.

**How it shows.** A firewall forgets the connection to an upstream, and lets new ones pass. The application notices the silence and calls `close()`, as Netty's stock handlers do. It then has no upstream until TCP gives up, which takes
about 15 minutes by default. With `abort()` it is dialled again at once.

**Cause.** The FIN is never acknowledged, so the session has not ended, and `Upstreams::can_serve` keeps its place taken.

**Options that lost,** on paper. Dialling beside the closing connection breaks the promise that a handler gets `on_close` first. It also lets new requests overtake those that the old connection has yet to deliver.
A reset after a time limit drops output that `close()` promises to deliver, even if the upstream was only restarting.

**Test.** `test_a_silent_upstream_that_was_closed_is_dialled_again` in `tests/known/test_handlers.py` is expected to fail.
