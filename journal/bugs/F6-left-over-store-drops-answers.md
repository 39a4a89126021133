# F6. A left-over store closed its upstream with requests unanswered

Status: fixed

**Found by** an independent test of the operator's procedures, by a model that had not written them.

**How it showed.** The gateway went from two workers to one. Forty terminals each handed in a payment and left,
and the upstream answered after 8 s. About half of the answers never reached the handler. A handler with a due
row for each request was spared, since those keep the store.

**Cause.** `Retirement::step` closed the upstreams 5 s after the last terminal had gone, which also discarded
their later input.

**Fix.** The library no longer closes them. It only stops dialling, and logs what the store waits for.

**Options that lost.** Ending our output and reading on loses the answers of an upstream that stops at a FIN. Any longer grace is still a guess, and one that
counts from the last traffic never ends on a link with heartbeats.

**Tests.** `test_late_answers_reach_a_gateway_that_now_has_fewer_workers` in `tests/server/test_upstreams.py`, which fails on the source from before the fix. The test of a spare store in
`test_mishaps.py` expected our FIN. It now has the upstream close, after a crash and a late answer, and checks the rest as before.

**Cost.** A left-over store keeps its process and its upstream connections until either end closes them.

**Since 0.5.0** [no store is left over](../shards.md), so these rules have gone, and `tests/server/test_shards.py` tests what replaced them.
