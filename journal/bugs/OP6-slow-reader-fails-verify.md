# OP6. One slow reader makes `verify` fail every release

Status: open

**Found by** an independent test of the operator's tools at 0.5.0, by a model that had not written the product.

**How it shows.** One terminal with a request behind a slow download makes `verify` fail, so `gateway-switch` takes sound releases back.
It also raises `HoldfastInputUnhandled`. Any peer can thus bar an upgrade, or bring on OP3.

**Cause.** Input counts as unhandled even while the library holds it back because its peer is not reading.

**To try.** For health, count only input that waits for the application or after a failure.

**What is unsound.** Order needs the opposite answer for the same input (EN1), so one shared predicate cannot serve both.

**Test.** [`tools/slow_reader_fails_every_release.py`](../../tests/finds/tools/slow_reader_fails_every_release.py) shows it, and is expected to fail.
