# U40. A socket that was destroyed while it was being claimed left a session that nobody served

Status: fixed

**Found by** an independent test of the clients, by a model that had not written them.

**How it showed.** A gateway took 400 connections while `ss -K` ran. Three or four got no answer, and were reset at the end of the hold time.

**Cause.** The library does not believe a claim whose socket has died meanwhile, since a newer connection may have its addresses. It took that for the
peer's reset. But the filter had already given the session to this owner, so the daemon offered it to nobody.

**Fix.** The owner now splices such a session itself, and delivers it from `process_events()`. If the peer did reset it, the filter refuses that.
Returning a `Session` on the dead socket would have been shorter, but that socket's unread input could belong to the older connection.

**Test.** `AConnectionWhoseSocketIsDestroyedJustAfterTheCallIsStillServed` in `tests/client/claim_test.cpp` failed before.

**Cost.** None.
