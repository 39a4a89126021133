# P3. The old key is needed again after a power cut

Status: fixed

**Found by** an independent test of power cuts and disk errors, in a guest, by a model that had not written the store.

**How it showed.** A dry run passed with the new key alone. After a power cut the gateway asked for the old one.

**Cause.** The zeros over a retired log's first header, which names its key, were never synced in an idle store.

**Fix.** The eraser syncs a log when it has erased its head, and a dry run syncs the store after reading it. I kept the check of both heads, since it is what lets a wrong key be refused before anything is read or changed.

**Test.** `DiskError.TheErasureOfARetiredLogsFirstHeaderIsSynced`.

**Cost.** One sync for each log that is erased and not reused.
