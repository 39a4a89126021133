# OP6. One slow reader makes `verify` fail every release

Status: fixed

**Found by** an independent test of the operator's tools at 0.5.0, by a model that had not written the product.

**How it shows.** One terminal with a request behind a slow download makes `verify` fail, so `gateway-switch` takes sound releases back.
It also raises `HoldfastInputUnhandled`. Any peer can thus bar an upgrade, or bring on OP3.

**Cause.** Input counts as unhandled even while the library holds it back because its peer is not reading.

**Fix.** Health asks [why the input waits](../waiting-input.md), and leaves out what is paused or behind its own peer's reply. Order and deadlines still wait for it. `verify` does not count an address that is held back.

**Test.** `Waits.TheOperatorIsNotToldOfInputThatWaitsForItsOwnPeer` in `tests/engine/waits_test.cpp`.
