# NT12. After a restart, a few faulty sessions stopped every terminal's answers

Status: fixed

**Found by** an independent test of the Netty channel, by a model that had not written it.

**How it showed.** Four sessions changed a kept field outside a step. The upstream's answers to them were then refused again and again, and all later
answers waited behind those.

**Cause.** After a restart such a session is set aside in case of a rollback, and every step that wrote to it was undone.

**Fix.** The stray change is set back, as a crash would do. Others may then write to the session, and only its own steps wait.

**Wrong turns.** Resetting it at once would let a bad release reset every session before a rollback.

**Test.** `test_a_change_outside_a_step_stops_no_other_sessions_write` in `tests/java/test_netty_attempts.py`, seen to fail without the fix.

**Cost.** None.
