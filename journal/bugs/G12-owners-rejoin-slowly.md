# G12. After a table loss, the owners' rejoining cost the square of their number

Status: fixed

**Found by** an independent test of permissions and limits, by a model that had not written them.

**How it showed.** With 2,000 and 4,000 owners of other services, a restarted gateway waited 7 and 30 s.

**Cause.** We had guessed that it was the scans of the list in `Owners::join`. A profile put more of the time elsewhere. After each new commit page the daemon
read all the others, with two system calls each, to find those of owners that had gone. Each rejoin also replaced the owner's file, and ext4 searches its recently
deleted inodes for each new one. The scans came third.

**Fix.** The search for unused pages waits until a quarter as many have been entered as it last kept. A file that would not change is left alone. Owners are
indexed by cookie and by store. A table loss with 2,000 owners took 12 to 16 s of the daemon's CPU time, and now takes 2.5 s, of which 0.7 s is there with no owner.

**Test.** `test_the_search_for_unused_commit_pages_grows_no_faster_than_the_owners` in `tests/daemon/test_security.py` counts the keys read for 100 owners, which
were 5,150 without the fix. It replaces a comparison of CPU times, whose smaller case is now lost in the noise. No test measures the other two parts.

**Cost.** An unused page can stay until that many owners have joined. A first join still counts its service's owners and its user's connections.
