# F6. A left-over store closes its upstream with requests unanswered

Status: open

**Found by** an independent test of the operator's procedures, by a model that had not written them.

**How it shows.** The gateway went from two workers to one. Forty terminals each handed in a payment and left,
and the upstream answered after 8 s. About half of the answers never reached the handler. A handler with a due
row for each request is spared, since those keep the store.

**Cause.** `Retirement::step` closes the upstreams 5 s after the last terminal has gone, which also discards
their later input.

**To try.** Count the grace from the upstream's last traffic, then end our output, and read until the
upstream's FIN. No fixed grace covers an upstream that stops at a FIN.

**Test.** `test_late_answers_reach_a_gateway_that_now_has_fewer_workers` in `tests/known/test_procedures.py`,
which is expected to fail.
