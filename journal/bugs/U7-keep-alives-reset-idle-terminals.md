# U7. A decoder of bytes that skips keep-alives has its idle sessions reset by a restart

Status: open

**Found by** an independent test of the Netty channel and the bindings, by a model that had not written them.

**How it shows.** A `ByteToMessageDecoder` with no fields skipped empty lines, and a restart reset 10 of 10 idle terminals. 0.3.0 kept them.

**Cause.** As in [L3](L3-payments-handled-again.md), it seems to hold what it dropped. Netty does not let such a decoder be `@Sharable`, which was the manual's advice.

**Why it is open.** Seen from outside it is the same as a decoder that keeps the line, and to guess wrong loses acknowledged data
([K11](K11-aggregator.md)). The manual now says to pass the keep-alive on, and to drop it in a later handler.

**Tests.** `tests/java/test_netty_known.py`: `test_a_dropped_keep_alive_costs_no_session`, an expected failure.
