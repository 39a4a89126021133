# BR2. No standby could start while the directory's copy was unreadable

Status: fixed

**Found by** an independent test of failed disks, by a model that had not written the store.

**How it showed.** The device under the directory's XFS failed every read, before XFS had shut down. The gateway served on from its mirror, but each new standby exited. After the gateway's stop, all 20 terminals were reset.

**Cause.** A standby read the store's id and its batches from the directory alone, and any error there ended it.

**Fix.** It takes the id from the mirror if it must. An error while it follows only makes it begin again, and its takeover then reads both copies as a start does.

**Test.** `test_a_standby_joins_although_only_the_mirror_can_be_read` in `tests/server/test_failed_directory.py`.

**Cost.** None.
