# A12. More peers on the host's own link than its neighbour table holds cannot all resume

Status: open

**Found by** an independent test of the core on unusual networks, by a model that had not written it.

**How it shows.** With 4,000 idle terminals on that link and the stock `gc_thresh3` of 1,024, one restart
reset 932 as `hold_expired`, and the others took up to 66 s. Behind a router all resumed in 1.5 s. That is one
run, on Linux 6.12.

**Cause.** Each splice needs a resolved neighbour, even for an idle peer, as for [an unreachable
one](A2-unreachable-at-resume.md).

**To try.** The same as for that peer. Raising `gc_thresh3` above the number of such terminals should avoid
it.

**Test.** `test_more_idle_peers_than_the_neighbour_table_holds_all_resume` in `tests/qemu/test_neighbours.py`,
which is expected to fail. The limit is the whole machine's, so it runs in a guest. With room for 8 entries, 8
of 60 peers resumed. Before A2's fix the rest were reset at the end of the hold. With it they were still held
after 150 s, and we did not trace why no entry was freed for them. With the stock limit all resumed.
