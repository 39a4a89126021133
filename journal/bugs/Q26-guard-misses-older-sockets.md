# Q26. The guard missed the sessions that were open at an upgrade from 0.3.0

Status: fixed

**Found by** an independent test of the guards and the later fixes, by a model that had not written them.

**How it showed.** Under the fault of [D4](D4-acks-escape-by-a-new-uplink.md), such a session had 6,100 bytes acknowledged and 6,000 committed, until its gateway next restarted. A rollback of the daemon and
a new upgrade did the same.

**Cause.** The guard knew only the sockets that a daemon with that map had been handed before their use.

**Fix.** At each start the daemon has the filter flag the socket of every live session, and it guards an owner's control group as soon as that owner rejoins. An
adoption flags the socket too, which covers the new map after a loss of every hook.

**Tests.** `test_a_session_from_under_a_daemon_of_0_3_0_is_guarded` and `test_a_socket_that_outlives_every_hook_stays_guarded` in `tests/qemu/test_exit_guard.py`. Both failed without the fix.

**Cost.** One reading of the table and one call for each session at a start, after gateways are admitted.
