# AH5. An old copy under a standby can cost more sessions than the restore itself

Status: open

**Found by** the last audit, once, in the trial `stale-standby` (seed 722295).
That run was on [a branch of 0.5.0](../experiments/front-and-speed/README.md).

**How it showed.** The trial put a copy that was 0.3 s old in place of the stores while a standby followed them. The next server logged `the store is damaged (4 lost batches, 0 bad entries)` for each store, and reset
all but a few of their sessions. The checker allows resets only for the sessions that had made progress since the copy, and 18 others were reset. No wrong byte was sent.

**Cause.** Only the logs were read. The standby presumably counts the batches that it had seen, and which are now missing, as damage. The copy was taken from a live store, so it may also have been torn.

**Test.** There is none, since it was seen once, and its trigger is not known. One run of `tests/audit/run --seed 722295 --trials stale-standby` on 0.6.0 was clean, which is too few to close it.
