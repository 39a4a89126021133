# OP5. A drain accepts the first terminals that dial again, and nobody serves them

Status: fixed

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it shows.** While a gateway with four workers was drained, 68 to 84 of 1,000 new connections were accepted and waited until their hold ended.

**Cause.** The workers close their listeners at different moments. A SYN that reached the last one cleared the flag that made the filter refuse connections, so the filter stood in for the listener until the next sweep.

**Fix and cost.** They are those of [OP2](OP2-a-drain-leaves-the-port-unguarded.md).

**Test.** The finder's `drain_holds_redials.py` in `tests/finds` now leaves none of 1,000 waiting. The gate has no test of this race alone.
