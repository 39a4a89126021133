# K25. A session can hang after table losses that the daemon could not count

Status: fixed

**Found by** the developers, by reading.

**How it shows.** The daemon cannot write its count of tables, as on a full `/run`. Table and daemon are then
lost twice. The third table reopens the window from below the peer's SND.WL1, and a peer whose probes are
empty ignores that until output passes it.

**Cause.** Without the count, each later table takes itself for the second, and uses the same band of SEQs.
The record notes a band only when a table nears the end of its own.

**Fix.** The header of each file of version records keeps the count too, in bytes that were free and are
allocated already. A daemon that finds neither a table nor the count's own file takes the highest of those.
An application can write to its file, so they count only then. Without any such file no session can resume.

**Test.** `test_tables_are_counted_across_daemons_without_the_counts_file` in `tests/daemon/test_upkeep.py`
shows the count, with the file unwritable and with it deleted.
`test_a_window_reopens_after_table_losses_that_were_not_counted` in the same file shows the window.
