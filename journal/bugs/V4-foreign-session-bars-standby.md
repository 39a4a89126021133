# V4. One session from a mistaken start barred every standby

Status: fixed

**Found by** an independent test of the operator's tools and the store, by a model that had not written them.

**How it showed.** A start on another service's port accepted a connection, and was rolled back. For a day of unbroken uptime every standby and takeover was refused, and stored rows were a minute late after each restart.

**Cause.** A successor refuses a store that has sessions of another service, and the wait for such a session began again at each start.

**Fix.** A server notes in such a session when it first found that it could not judge it. Both waits count from then, and a successor does not count a session that has the note.

**Test.** `test_a_session_of_another_service_bars_no_standby` in `tests/server/test_unjudged.py`. It fails on the source from before the fix.

**Cost.** Stored rows still wait for one hold time after that rollback.
