# NT5. An upgrade reset signed-on sessions where it should have stopped

Status: fixed

**Found by** an independent test of the Netty channel, by a model that had not written it.

**How it showed.** A sign-on had replaced its handler. A release that renamed a kept field of that handler, or changed one of its constants, reset
those sessions within seconds, so a rollback came too late.

**Cause.** Any mismatch in a pipeline that a step had changed was put down to the session. Sessions that had never signed on then counted as proof
that the release was sound.

**Fix.** If the handlers match, a stored field that none claims stops the release, as it does for any other session. If they differ, the session is
compared only with those whose steps changed the same class. More than three such failures, and more than have passed, stop the release. Fewer are set
aside for a minute.

**Wrong turns.** Stopping at every difference would let one odd session stop every start. So the sessions that have stopped a process are noted, and a
later process that fails them too sets them aside for an hour. Leaving the enclosing object out of the fingerprint would have made the stored
fingerprints useless.

**Test.** `test_a_release_that_cannot_rebuild_the_signed_on_sessions_stops_for_a_rollback` in `tests/java/test_netty_attempts.py`, seen to fail
without the fix.

**Cost.** A program whose initializer does not rebuild its pipelines now stops once. A release still cannot change such a handler's constants and keep
its sessions. A session that is reset after its wait has `channelInactive` with only those stored fields that the new pipeline claims.
