# KB3. An `on_close` that throws is never called again

Status: fixed

**Found by** a review of the code and the manual, and then shown on the real system by a model that had written neither.

**How it shows.** Ten terminals dropped out under a release whose `on_close` threw. After a rollback 3 s later, none of their reversals reached the back end.

**Cause.** The callback was undone, and the session was forgotten all the same. It is the mistake of [EN14](EN14-a-close-is-given-up.md).

**Fix.** The close is called again after 1 s, and the pause doubles up to a minute. The session stays in the store, so the next release gets it too. From the second exception on, it counts as set aside. The input that `abort()` leaves for `on_close` now outlasts a restart as well.

**What was tried or rejected.** A fixed pause of a second, as for `on_due`, would cost an exception and a log line each second for every session that had ended.

**Test.** `Endings.ACloseThatThrowsComesAgainEverMoreSeldomAndAfterARestart` and `Endings.AnAbortedSessionsCloseStillShowsItsInputAfterARestart` in `tests/engine/endings_test.cpp`.

**Cost.** Such a session keeps its place among those that the process may have. A program whose `on_close` always throws therefore fills its worker in the end, and then accepts no more.
