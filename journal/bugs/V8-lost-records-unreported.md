# V8. A restore reported too few lost records

Status: partly fixed

**Found by** an independent test of the operator's tools and the store, by a model that had not written them.

**How it showed.** Of 40 answered records, 10 were reported if the backup had first served 30 payments with `plain`, and 9 if it was from before a change from one worker to four. In the
second case 31 terminals also waited out the hold time.

**Causes.** The plain opening's records took the lost ones' numbers, so they did not seem to be missing. And a mark is found by its store's id, which only that store's files have.

**Fix.** A stale store that has had a plain opening reports every record that was unreleased, as after any other fork.

**What is left.** A store that the backup lacks is made anew, with another id. The cure that I would try is a mark whose key is the store's path and whose value is its id, so that a new store
can take that id and be judged as an old copy. I did not build it. It takes a fourth place for each store, of 248, and marks are evicted by their values, so ids would push out the marks that matter.
It needs a larger header first.

**Tests.** `test_a_plain_start_hides_no_record_that_a_restore_has_lost` in `tests/server/test_lineage.py`. `test_the_records_of_a_store_that_a_backup_lacks_are_reported` in
`test_lost_bytes.py` is expected to fail.

**Cost.** Records that such a copy does hold may be reported needlessly.
