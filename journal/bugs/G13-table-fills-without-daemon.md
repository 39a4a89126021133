# G13. While the daemon is away, ended sessions fill the table

Status: open

**Found by** an independent test of permissions and limits, by a model that had not written them.

**How it shows.** With 1,024 entries and 100 short sessions a second, every new terminal of every service was
reset from the 1,024th on.

**Cause.** Only the daemon's tick removes a tombstone.

**To try.** Let each owner tick its own tombstones.

**Test.** `test_ended_sessions_make_room_while_the_daemon_is_away` in `tests/known/test_hosts.py`, which is
expected to fail.
