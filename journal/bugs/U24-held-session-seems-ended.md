# U24. A session that was held for a rollback seemed to have ended

Status: fixed

**Found by** an independent test of the Netty channel, by a model that had not written it.

**How it showed.** A release's `channelActive` threw for terminals. Before it gave up, it reversed ten approvals because `server.channel()` was null, and after the rollback the ten terminals waited for ever.

**Cause.** A session with no pipeline looked like one that has ended.

**Fix.** A step of a message, a close or a due row that asks for such a session is undone, without blame, and comes again.

**Tests.** `tests/java/test_netty_life.py`: `test_a_session_that_is_held_for_a_rollback_does_not_seem_to_have_ended`, seen to fail without the fix.

**Cost.** The asking connection waits until the held session is reset or the server gives up. A timer or a task of `begin()` still gets null, since it would be repeated with no pause.
