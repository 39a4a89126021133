# E12. One line of 100 bytes made the example switch drop its issuer's link for ever

Status: fixed

**Found by** an independent test of steps, by a model that had not written the code.

**How it showed.** `pay` with an ID of 95 characters fits the limit of 100, and the issuer's answers do not. The reversal then
reset the link every 2 s.

**Cause.** The example did not bound the ID, and `send_body()` did not check the framing's limit.

**Fix.** The example resets a terminal whose ID has over 90 characters, since `reversed ID` is its longest line.
`Framing::append_message()` refuses a message over the limit.

**Tests.** `tests/steps/test_switch.py`: `test_an_id_that_the_issuer_could_not_answer_costs_only_its_terminal`.

**Cost.** A program whose replies by `send_body()` pass its framing's limit now gets an exception.
