# BP5. A due row overtakes a paused issuer's answer with no mark if the handler pauses it a second time

Status: fixed

**Found by** an independent test of the order of events and of the wait for a peer's backlog, by a model that had not written them.

**Kind and promise.** A wrong answer with no mark, in plain use. Rule 3 of the server layer (P-order-4). It is a remainder of BK4, which is marked as fixed.

**How it showed.** A handler pauses an issuer that dials in for 3 s. The issuer sends 500 kB of advices and an answer at once, 2 s before the row is due. After the pause the handler takes 150 advices, and pauses again for 0.5 s, as flow control does. The row runs in that second pause, ahead of the answer, and neither has a mark (3 of 3).

**Control.** Without the second pause, or if the issuer is an upstream, the answer comes first. Release 0.5.0 does not wait at all.

**Cause.** The roll call used the test for a session's own timer, which passes over a paused session.

**Fix.** It has a test of its own, which asks the filter whatever holds the input up.

**Test.** `test_a_row_waits_for_an_answer_behind_a_second_pause` in `tests/order/test_backlogs.py`. The finder's script is `second_pause_hides_an_answer.py`.
