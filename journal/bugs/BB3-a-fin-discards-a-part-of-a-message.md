# BB3. An orderly close discards acknowledged input that is no whole message

Status: fixed

**Found by** an independent test of the clients and connectors, by a model that had not written them.

**How it shows.** Terminals sent a last line with no newline, and then a FIN. No step or callback saw that line, although one does after a reset.

**Cause.** The library answered the FIN with the same `close()` that a program calls, which discards such input.

**Fix.** The part stays in the input, so the closed step or `on_close` shows it. A handler with `on_input` or `on_end` has seen it already, and is unchanged.

**Test.** `Endings.TheClosedStepShowsAPartOfAMessageThatAFinHasCutOff` in `tests/engine/endings_test.cpp`, and `test_on_close_has_half_a_message_that_a_fin_has_cut_off` in `tests/steps/test_handlers.py`.
