# K25. A session can hang after table losses that the daemon could not count

Status: open

**Found by** the developers, by reading.

**How it shows.** The daemon cannot write its count of tables, as on a full `/run`. Table and daemon are then
lost twice. The third table reopens the window from below the peer's SND.WL1, and a peer whose probes are
empty ignores that until output passes it.

**Cause.** Without the count, each later table takes itself for the second, and uses the same band of SEQs.
The record notes a band only when a table nears the end of its own.

**To try.** Keep the count in the header of the version records, whose space is allocated already.

**Test.** `test_a_window_reopens_after_table_losses_that_were_not_counted` in `tests/known/test_peers.py`,
which is expected to fail.
