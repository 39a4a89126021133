# H4. A start for the wrong service forgets sessions that are still held

Status: fixed

**Found by** an independent test of the fixes in the server layer, by a model that had not written them.

**How it showed.** A release ran for 6 s on the port of a service with a hold time of 2 s. After the rollback, 20 held terminals were neither answered nor reset.

**Cause.** [O4](O4-address-or-port-changed.md)'s fix ended a foreign ticket after the hold time of the service that had been reached, not of the one that holds the session.

**Fix.** An owner cannot ask about another service. So a ticket that another service issued in this boot is kept for a day, the longest hold time that can be configured.

**Test.** `test_a_start_for_another_service_forgets_no_held_session` in `tests/server/test_lineage.py`.

**Cost.** If a service changes both its name and its port with no reboot, its stored sessions end after a day. A `holdfast hold` that reaches beyond that day is not seen.
