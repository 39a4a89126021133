# NT14. One terminal that stops reading stops a Netty gateway eleven times

Status: open

**Found by** an independent test of the Netty channel at 0.5.0, by a model that had not written the product.

**How it shows.** In Netty, pushes to one terminal that does not read can exhaust the heap at eleven starts in a row.
`isWritable()` was never false, and the session was reset with 256 MiB of output. Its closed step then did not fit a heap of that size.

**Cause.** By the log, the binding copies the whole list of unacknowledged output, and the loop does not catch the error.

**To try.** Fetch that list on demand, and give `isWritable()` its water marks.

**Test.** [`netty/deaf_terminal_stops_gateway.py`](../../tests/finds/netty/deaf_terminal_stops_gateway.py) shows it, and is expected to fail.
