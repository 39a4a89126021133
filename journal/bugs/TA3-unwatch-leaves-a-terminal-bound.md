# TA3. A Redis client that had once watched a key was closed at the next restart

Status: fixed

**Found by** the same test as [TA1](TA1-repeated-sign-on-has-another-effect.md). No release had this bug.

**How it shows.** After `WATCH` and `UNWATCH`, or `SUBSCRIBE` and `UNSUBSCRIBE`, any later restart closed the terminal.

**Cause.** One flag stood for everything that binds a terminal to its link. `UNWATCH` could not clear it, since it may come inside a `MULTI`.

**Fix.** `backend/redis.cpp` has a bit for each such thing, and goes by the server's reply. If the confirmations of one `UNSUBSCRIBE` arrive apart, the terminal may stay bound, which is the safe side.

**Test.** `Redis.ATerminalIsBoundForAsLongAsTheServerKnowsMoreThanItsSignOns`.
