# X83. A takeover after a crash reads all stores before it starts a worker

Status: fixed

**Found by** an independent test of the fixes in the server layer, by a model that had not written them.

**How it shows.** With 400 MB in four stores, the last reply came 1.06 to 1.25 s after the start, in three runs. A start without `--take-over` took 0.44 to 0.50 s. Nothing is lost.

**Cause.** It is the cost of the fix of [V80](V80-refused-takeover-takes-a-store.md), which reads the stores one after another to see whether any is an old copy.

**Why it stayed open.** The finder suggested asking first whether any store has a live owner. The only way to ask is to become its owner for a moment, and every takeover would then do that to its held sessions.
We did not try it, and kept the fix, since V80 lost sessions.

**Since [stores are admitted or refused](../admission.md).** After a crash the supervisor reads only the batches' headers, of all stores at once, and a takeover does no more than any other start.
