# A12. More peers on the host's own link than its neighbour table holds could not all resume

Status: fixed

**Found by** an independent test of the core on unusual networks, by a model that had not written it.

**How it showed.** With 4,000 idle terminals on that link and the stock `gc_thresh3` of 1,024, one restart
reset 932 as `hold_expired`, and the others took up to 66 s. Behind a router all resumed in 1.5 s. The fix of
[A2](A2-unreachable-at-resume.md) turned the resets into a wait.

**Cause.** Each splice needs a resolved neighbour, even for an idle peer. The kernel frees an entry only 5 s after it has ceased to be
reachable, which takes 15 to 45 s. With room for 8 entries, a trace showed 8 more sessions resume about every 42 s.

**Fix.** During a recovery the daemon watches the kernel's count of overflows. When that rises and a splice is waiting, it deletes the learnt entries of those
peers whose sessions have all been resumed and are idle.

**Other designs.** A splice that needs no neighbour would have to divert its handshake in nftables, where its SYN-ACK looks like a listener's.

**Test.** `test_more_idle_peers_than_the_neighbour_table_holds_all_resume` in `tests/qemu/test_neighbours.py`. Its 60 peers now resume in 3 s, where 8 had after 20 s.
The 4,000 were not tried again.

**Cost.** One netlink request every 0.3 s of a recovery. Such a peer is resolved again when it next speaks. The sessions still resume in waves of one table each.
