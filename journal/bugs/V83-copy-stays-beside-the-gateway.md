# V83. A copy with more workers stayed beside the running gateway

Status: fixed

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it showed.** A backup was started with one more worker, with or without `--standby`. It served with its one new store, and kept trying the others. At the real gateway's next restart it won them, and reset all 20 terminals.

**Cause.** The fix of [X23](X23-refused-takeover-lingers.md) ended only a takeover.

**A failed attempt.** At first any start ended if one of its stores was being served from another directory. That stopped the real gateway too ([X80](X80-one-taken-store-stops-all.md)), and its exception for
an empty store let a takeover stay ([X81](X81-takeover-on-a-partial-copy.md)).

**Fix.** A start ends if a worker is refused for that reason, and none of the stores that the directory already had is serving.

**What was left.** The first start leaves its new store behind, so a second start of the same copy stays. That directory looks like a real one of which some stores are served elsewhere, and stopping the real gateway is the worse mistake.

**Cost.** Connections that the new store has taken in the first 2 s wait out their hold time.

**Since [stores are admitted or refused](../admission.md).** The supervisor asks the daemon who serves each store, and is refused before it makes a new one. The test is
`test_a_copy_with_more_workers_does_not_stay_beside_the_running_gateway` in `tests/server/test_unfit_successors.py`.
