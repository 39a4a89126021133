# V2. A restored store paid again at its second start

Status: fixed

**Found by** an independent test of the operator's tools and the store, by a model that had not written them.

**How it showed.** A backup was restored across a reboot, the host's address came late, and the gateway was restarted before it came. Five payments gave ten committed steps.

**Cause.** The first start found the store stale and raised the mark, so the second found it current. That the sessions which had waited for their address were from an old copy was known only in memory.

**Fix.** A stale store flags each session that it cannot judge, in the batch that raises the mark. Such a session gets no callback unless its version record admits it.

**Test.** `test_a_restored_store_stays_stale_for_the_sessions_that_it_could_not_judge` in `tests/server/test_unjudged.py`. It fails on the source from before the fix.

**Cost.** One entry for each such session.
