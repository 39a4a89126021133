# K64. The checkers have excuses that the promises do not allow

Status: partly fixed

**Found by** a reading of the project's journal, documents and tests, by a model that had not written them.

**Done.** The simulation no longer copies the product's wait of 0.5 s before a retry is owed an answer. [R1](R1-stale-retry-clock.md) has the new rule.

**Left.** In the audit: `LAST_ACK`, `CROSSED_SYN`, `LOST_RST`, `STRANDED`, `CLOSED_PORT` and `NO_LISTENER`. In the simulation: `late_fin`, `unknown_to_host`, `own_window_shut`, and a retry before the refill. In the drill: `lost_packets` for a reboot, and
the reach of `lost_state`. The bugs that they hide, K36, K39, K42, K44 and K45, each have a test that is expected to fail.
