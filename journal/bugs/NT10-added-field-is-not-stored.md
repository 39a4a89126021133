# NT10. A kept field that a release added was not stored for inherited sessions

Status: fixed

**Found by** an independent test of the Netty channel, by a model that had not written it.

**How it showed.** The new field was a random key, which terminals were told. After a crash they all had another.

**Cause.** A step saved the fields only if a value had changed.

**Fix.** It also saves them if the stored names differ from the pipeline's.

**Test.** `test_a_field_that_a_release_adds_is_stored_for_the_sessions_that_it_inherits` in `tests/java/test_netty_attempts.py`, seen to fail without
the fix.

**Cost.** Each inherited session is saved once. From then on, the earlier release loads it only if it gives the new name to `Declare.dropped()`, as
for any session that the new release opened.
