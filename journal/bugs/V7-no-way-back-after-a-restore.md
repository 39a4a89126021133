# V7. A store that had once been restored could not be gone back to

Status: fixed

**Found by** an independent test of the operator's tools and the store, by a model that had not written them.

**How it showed.** After a restore, and later a mistaken start on the same backup, sessions that had ended by themselves got no `on_close`.

**Cause.** The note of [H3](H3-old-copy-costs-ended-sessions.md) still named the copy from before the restore. It cannot simply be replaced, since two mistaken starts in a row look the same.

**Fix.** There are two notes, for the first copy that was displaced and for the latest. Either may come back.

**Test.** `test_a_store_that_was_itself_restored_can_be_gone_back_to` in `tests/server/test_lineage.py`. It fails on the source from before the fix.

**Cost.** Two more places for marks after a second restore.
