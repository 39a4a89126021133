# BG1. An `on_close` that throws once loses the acknowledged input that it was shown

Status: fixed

**Found by** an independent test of the core, by a model that had not written it.

**How it shows.** Ten paused terminals each had two acknowledged payments waiting, and then reset. Their `on_close` keeps `input()` as a row, but its database was down for half a second. The first call had the payments, and the second had no input. There was no row and no word of it in the log, in 4 of 4 runs. A message that a FIN has cut off goes the same way. Nothing is lost if `on_close` does not throw. This breaks rule 2, and the rule that a callback which throws is undone. It comes from the fix of [BF1](BF1-a-refused-payment-runs-after-its-reversal.md).

**Cause.** `Engine::fail` sets `discards_input` and marks the session as changed. `Slot::settle` then empties the input, unless the session is halted. In BF1's case it is halted, because its message threw too.

**Fix.** A session that is given no more input keeps what it has for its closing event, and a failed close stops its framing.

**Test.** `Closes.ThatThrowKeepTheirInput` in `tests/engine/endings_test.cpp`.
