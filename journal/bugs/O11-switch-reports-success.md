# O11. gateway-switch says "is serving" when nothing is served

Status: fixed

**Found by** an independent test of the operator's procedures, by a model that had not written them.

**How it showed.** A new release aborted in `on_start`. The script stopped both old instances, said that the new one was serving, and exited with 0 while the hold time ran.

**Cause.** It checked only that an instance stood by.

**Fix.** After the hand-over it waits until no more sessions are held than before, three seconds running, since a program that keeps crashing has its sessions now and then. If that has not come in 30 s, it
extends the hold, brings the old program back, and fails. It also notes the previous program only after a success, and only if that differs, so `--back` still works after a switch to the running program.

**What it cannot see.** With no sessions at all, nothing shows whether the new program serves.

**Test.** `test_a_release_that_stands_by_and_then_serves_nobody_is_taken_back` in `tests/qemu/test_systemd.py`.

**Cost.** The script takes 3 s longer, and needs the service's name and a running daemon.
