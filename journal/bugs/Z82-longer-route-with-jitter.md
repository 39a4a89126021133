# Z82. With jitter, a longer route still slows a recovery for up to 30 s

Status: fixed

**Found by** an independent test of the fixes in the core, by a model that had not written them.

**How it shows.** The round trip grew from 30 to 46 ms, with up to 4 ms of jitter each way, and the longest waits of three runs were 17.7, 19.6 and 4.7 s. Before the fix of [Q83](Q83-longer-route-taken-for-a-queue.md) it was 18.3 s.
With 50 ms and twice the jitter, they were 29.0, 0.1, 4.0 and 3.6 s.

**Cause.** By reading, a delay that hovers about the target lowers the rate, but never keeps it at its floor for a whole second.

**Fix.** The rate never rests at the target, and a delay that stays put all the same [counts as the route's](../mending-the-pacer.md).

**Test.** `Pacer.ALongerRouteIsNotTakenForAQueueForLong` in `tests/daemon/pacer_test.cpp` tries 10 to 100 ms more, with and without jitter. The finder's case
on the kernel was not run again.
