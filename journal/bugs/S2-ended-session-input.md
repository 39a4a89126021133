# S2. Acknowledged input was hidden if its session ended in an outage

Status: fixed

**Found by** an independent test of the store and the handler layer, by a model that had not written the code.

**How it showed.** Terminals that were paused for want of an upstream reset while the gateway was down. `on_close` had an empty
`input()`, and 20 of 20 payments were gone.

**Cause.** That of [E1](E1-acknowledged-never-handled.md).

**Fix.** That of E1. The input is offered again, since a restart unpauses, and `on_close` shows what is left.

**Tests.** `tests/server/test_limits_and_endings.py`: `test_on_close_has_the_paused_input_of_a_session_that_ended_in_an_outage`.

**Cost.** None beyond E1's.
