# O15. After a restore, sessions opened since the backup hang for the hold time

Status: fixed

**Found by** an independent test of the operator's procedures, by a model that had not written them.

**How it showed.** They waited 60 s, while older sessions were reset at once.

**Cause.** A session could be ended only through its ticket, and the backup had none for these.

**Fix.** A ticket can be made again from the version record. A store that is stale or damaged resets every session that its id has claimed and that it lacks.
The reason is `stale_store`, so the real store can still [close them](O1-wrong-copy-poisons-the-store.md). `Owner::abandon(id)` uses the same means. Doing this in `finish_recovery()` for every
program would be wrong, since that comes before the idle splices, and with rows that are kept for a missing key.

**Test.** `test_a_start_on_an_old_copy_costs_the_real_store_no_message` in `tests/server/test_lineage.py`.

**Cost.** Such a start reads the whole file of version records. It also resets a session that had just been accepted and not yet saved.
