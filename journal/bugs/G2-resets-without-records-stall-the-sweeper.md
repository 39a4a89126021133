# G2. Each reset of a session with no record cost the sweeper 128 reads

Status: fixed

An independent test of permissions and limits, by a model that had not written them, found that one
service's redialling terminals made another's wait 22 s, and starved the watchdog.

The sweeper searched the file of records for each reset and each tombstone, and a search for a record
that is not there reads all 128 of its places. It now searches only for a session that a store has
claimed in this boot. The collector frees any record that this misses.

`test_resets_of_connections_that_nobody_took_read_no_records` in `tests/daemon/test_upkeep.py` shows it.
