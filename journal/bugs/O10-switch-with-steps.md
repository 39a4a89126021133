# O10. gateway-switch cannot start a gateway on Steps

Status: fixed

**Found by** an independent test of the operator's procedures, by a model that had not written them.

**How it showed.** The example unit has `Type=notify`. A program on Steps served terminals for 90 s, and systemd then stopped it as one that had not started.

**Cause.** Only the supervisor of `serve()` told systemd that it was ready.

**Fix.** `Server::run()` does so too, when it serves or stands by, unless it is a worker. That covers steps in every language.

**Test.** `test_steps_tell_systemd_when_they_serve_and_when_they_stand_by` in `tests/server/test_supervision.py`, with a socket in systemd's place.

**Cost.** None.
