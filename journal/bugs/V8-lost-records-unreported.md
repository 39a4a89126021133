# V8. A restore reported too few lost records

Status: fixed

**Found by** an independent test of the operator's tools and the store, by a model that had not written them.

**How it showed.** Of 40 answered records, 10 were reported if the backup had first served 30 payments with `plain`, and 9 if it was from before a change from one worker to four. In the
second case 31 terminals also waited out the hold time.

**Causes.** The plain opening's records took the lost ones' numbers, so they did not seem to be missing. And a mark is found by its store's id, which only that store's files have.

**Fix.** A stale store that has had a plain opening reports every record that was unreleased, as after any other fork.

**A store that the backup lacks** is now made again with its old id, since the ids of a directory's stores follow from one another (`src/server/store_family.cpp`). Its marks then show it to be
an old copy. The supervisor also looks for the marks of stores beyond its number of workers, and gives each a worker until it has reported. Such a store resets its sessions at once
only if the rest of the directory is an old copy. Otherwise the real one may merely be mislaid, and can still be put back within the hold time.

**The option that lost.** A mark from the store's path to its id takes a fourth place for each store, of 248. Marks are evicted by their values, so ids would push out those that matter.

**What it does not cover.** Stores that an earlier release made have random ids, so nothing reports one of those. Nor can anything name the stores of a directory that has lost them all.

**Tests.** `test_a_plain_start_hides_no_record_that_a_restore_has_lost` in `tests/server/test_lineage.py`, and `tests/server/test_missing_stores.py`. Its two tests of reports failed without the fix.

**Cost.** Records that such a copy does hold may be reported needlessly. A mislaid store that is put back after a start without it counts as stale. The supervisor makes one more connection to the daemon when it starts.

**Since [stores are admitted or refused](../admission.md).** A directory that lacks a store is refused, so a mislaid one can be put back at no cost. It is made again only
after an acceptance, and then resets its sessions at once. A tester found that this left out every upgraded host, whose stores have random ids. The supervisor now lists those in a file of the
directory (`tests/releases/test_unrelated_ids.py`). Only a backup from before the upgrade lacks that list.

**A backup from before the upgrade** hid 30 of 40 lost records. Each start now also keeps the random ids in the marks, under the ids that those stores would have had, so such a store is refused, made again and reported like
any other. Adopting every mark that no store claims lost, since it would condemn the stores of a second gateway that is merely down. The second test in `test_unrelated_ids.py` covers this. It takes a fifth mark for each
such store, and cannot help if the restore comes before the first start of 0.6.0.
