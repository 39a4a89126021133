# Q87. Terminals that are switched off keep the neighbour table full, and others wait

Status: open

**Found by** an independent test of the later fixes, by a model that had not written them.

**How it shows.** Of 200 terminals on the host's own link, 40 were off, and `gc_thresh3` was 32. Six and eight of the other 160 had not resumed after 46 s. With none off, all resumed in 4 s.

**Cause.** It is what the fix of [A12](A12-neighbour-table-full.md) leaves. Each attempt to resume an absent terminal takes an incomplete entry, and the daemon frees only reachable ones.

**Why it stays.** An entry that is incomplete looks the same for a terminal that is slow to answer, and deleting it drops the segments that wait on it. The attempts would have to take turns instead, which was not built.
It takes more absent terminals on one link than `gc_thresh3`, which is 1,024 by default.

**Test.** `test_peers_that_are_switched_off_keep_no_other_from_resuming` in `tests/qemu/test_neighbours.py` is expected to fail, and did in one of two runs. With 60 peers and room for 8 entries, it never did.
