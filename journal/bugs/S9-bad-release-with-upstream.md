# S9. A bad release reset every terminal if the upstream's messages still passed

Status: fixed

**Found by** an independent test of the store and the handler layer, by a model that had not written the code.

**How it showed.** `on_input` threw for all 100 terminals, and the upstream had sent 200 lines. All 100 were reset.

**Cause.** `Probation` counted successful calls, and one session could supply them all.

**Fix.** It counts sessions, and terminals apart from upstreams. A session that throws, stored or new, is set aside until as many
have passed that callback as have thrown. With no such evidence it waits a minute, or an hour if more than three have thrown. The
worker still exits for a rollback, but only in its first 5 s, and only once for the same sessions, which have a flag in the
store.

Upstreams have a shorter wait: see [H9](H9-upstream-set-aside.md).

**Tests.** `tests/server/test_blame.py`: `test_an_upstreams_messages_do_not_vouch_for_a_release_that_fails_every_terminal`.

**Cost.** After a restart, a session that throws can hang for a minute before its reset if no other session speaks, and for an
hour if more than three do so.
