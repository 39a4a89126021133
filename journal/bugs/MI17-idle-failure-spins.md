# MI17. A copy that failed in a quiet store made its worker spin

Status: fixed

**Found by** an independent test of the mirror, by a model that had not written it.

**How it showed.** The worker used a whole processor, logged nothing and raised no alert.

**Cause.** The eraser's error made the store's descriptor readable, and only the end of a batch read it.

**Fix.** An idle shard now reads it too. The store then writes an empty batch, which reports the failure in the usual way.

**Tests.** `Copying.AFailureWhileTheStoreIsIdleIsNoticed` covers the store's new call, so it could not be run without the fix. Only the finder's script covers
the shard's part.

**Cost.** None.
