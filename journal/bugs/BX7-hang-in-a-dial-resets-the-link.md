# BX7. A worker that hangs while it dials has its new link to the upstream reset

Status: partly fixed

**Found by** an independent test of the core, by a model that had not written it.

**Kind and promise.** A lost session after one fault, with no data lost. Promise 3 says that the peer sees no RST and no new handshake if the application returns within 20 s, and the manual says that an unaccepted connection carries on across a crash.

**How it shows.** Two workers each have a link to an issuer, on a path of 0.3 s. One is stopped while its SYN is on its way, so the handshake finishes, and its supervisor replaces it after 1.5 s. The issuer's new connection is then reset as `aborted`, and it is dialled again.
That happened in 16 of 18 rounds, in three runs. With one worker it happened in 6 of 15, in three runs.

**Control.** If the worker is stopped just after its sign-on, the link carries on (10 of 10 rounds).

**Release 0.5.0.** It does the same (5 of 5 rounds).

**Cause.** By reading, a connection that nobody has claimed has no store's id. So `OwnerService::recovered()` does not offer it to the successor, which dials again. The sweeper offers it later to any worker, and `Upstreams::adopt()` aborts it if that one has no free place.

**Script.** `hang_in_a_dial_resets_the_link.py`. `WORKERS=1` has one worker.

**Fix.** An owner that has just recovered is also offered the outbound connections that nobody has claimed, so it has them before it dials. With one worker, the script's five links were all served.

**What is left.** Another worker is offered the connection before the successor has started, and resets it (5 of 5 rounds). It could decline only before it resumes the connection, which `Owner` has no way to ask. Keeping the connection for a successor would leave it hanging for the hold time where none comes.

**Test.** Only the script shows it, and without `WORKERS=1` it is expected to fail. A short test passed without the fix too, since the daemon's later offer can still beat the dial, and was dropped.
