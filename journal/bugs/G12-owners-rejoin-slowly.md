# G12. After a table loss, the owners' rejoining costs the square of their number

Status: open

**Found by** an independent test of permissions and limits, by a model that had not written them.

**How it shows.** With 2,000 and 4,000 owners of other services, a restarted gateway waited 7 and 30 s.

**Cause.** All join at once, and `Owners::join` scans the list several times under one mutex. That was read,
and not profiled.

**To try.** Index the owners by cookie, client and store.

**Test.** `test_the_work_of_a_rejoin_grows_no_faster_than_the_owners` in `tests/known/test_hosts.py`, which is
expected to fail. It compares the daemon's CPU time for 250 and 2,000 owners, which was 0.7 and 12 s.
