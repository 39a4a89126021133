# BG2. After a restart, `close()` drops an acknowledged request that waited behind a pause

Status: fixed

**Found by** an independent test of the core, by a model that had not written it.

**How it shows.** The handler is that of [BF2](BF2-unpausing-after-a-restart-offers-nothing.md): it pauses while a request is open, and its `on_input` takes nothing meanwhile. Ten terminals each had a second request acknowledged, and the program was killed once. A timer then closed them. None of those requests was handled, shown to `on_close` or kept as a row, in 3 of 3 runs. Without the kill all ten are rows. If the terminals have half-closed instead, the default `on_end` closes them at the restart, and they get an orderly FIN and neither answer. This breaks rule 2, and the promise in `connection.hpp` that input which waits becomes a row. 5c613f5 loses them too, so it is a gap in the fix of [KB8](KB8-close-drops-acknowledged-messages.md).

**Cause.** By reading: a restart unpauses and offers the input. The handler declines it, which clears `rest_is_new()`. `Slot::close` keeps only input that is new, so it takes these requests for half a message. `Slot::owes_end` also lets `on_end` run, which the pause had held back.

**Fix.** The session stores that its handler has paused it. A close then keeps as a row what the handler has declined after a restart.

**What was tried or rejected.** Restoring the pause itself would hang a program that relies on a restart to end it. Letting that input keep its place in the order shut addresses out (BK11).

**What is left.** `on_end` can still come before the handler unpauses, since the declined input may be only a part of a message.

**Test.** `Closes.KeepARequestThatWasPausedBeforeARestart` in `tests/engine/endings_test.cpp`.
