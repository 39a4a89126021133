# Y24. A terminal that reset and redialled from the same port could be held and never served

Status: fixed

**Found by** an independent test of the fixes, by a model that had not written them.

**How it showed.** With the server paused now and then, a few redials in 10,000 got no answer, and were reset after the hold time. 0.3.0 did that too.

**Cause.** The old connection's socket died just before its claim, which then took the new connection's entry. The new socket's own claim was
refused, and closing it held the session. The fix of [U40](U40-socket-destroyed-in-a-claim.md) had tried to splice it while it was still live, and had given up.

**Fix.** The owner keeps trying until that session is held, or has ended.

**Test.** `APeerThatRedialsFromTheSamePortJustBeforeTheCallIsServed` in `tests/client/claim_test.cpp` failed before.

**Cost.** None.
