# Y6. A closed step that came again overtook the loading of its pipeline

Status: fixed

**Found by** an independent test of the fixes in the Netty channel, by a model that had not written them.

**How it showed.** `channelActive` loaded a name on a pool. After closed steps had raced, the upstream got "logoff null" for four of five terminals.

**Cause.** Since the fix of [U9](U9-rebuild-stalls-everyone.md) nothing waited for an ended connection's pipeline, not even its own step.

**Fix.** That step is rolled back until `channelActive` has finished, or for the same 10 s that other steps would wait.

**Tests.** `tests/java/test_netty_races.py`: `test_a_closed_step_that_comes_again_waits_for_its_pipeline_to_load`.

**Cost.** The closed step comes later.
