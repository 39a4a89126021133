# F2. A successor that cannot resume the sessions passes its checks

Status: fixed

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it showed.** A standby was started from a shell with a limit of 1,024 open files, and logged `standing by`. The old gateway was stopped, and 240 of 1,200 sessions were reset at the hold time. With another
service's port, or with `plain`, all were. A dry run had counted the loss exactly.

**Cause.** The rehearsal of a start looked at the daemon, the addresses and TLS, and at no stored session.

**Fix.** A standby, and a server that is to take over, make the dry run's count for each store. They end if a session is out of reach because of their own options or limit. Sessions that have ended or are stale
do not count, since no successor could resume those. A worker that replaces a crashed one skips this, as its supervisor has done it.

**Tests.** `test_a_successor_that_could_not_resume_the_sessions_ends` and `test_a_standby_on_steps_that_could_not_resume_the_sessions_ends` in `tests/server/test_supervision.py`.

**Cost.** A standby reads each store once more before it is ready, and a takeover from a frozen gateway starts that much later. A plain standby is refused while the store still has protected sessions.
