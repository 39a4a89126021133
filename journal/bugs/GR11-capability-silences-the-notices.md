# GR11. A Stream program with a file capability sent systemd no notices

Status: fixed

**Found by** a trial of public reports of faults in the field, by a model that had not written the code.

**How it showed.** After `setcap`, the program sent neither `READY=1` nor `WATCHDOG=1`, so the shipped unit would have killed it (3 runs).

**Cause.** We read the unit's variables with `secure_getenv`, which hides all of them from such a program.

**Fix.** They are read with `getenv`, as `sd_notify` reads its own. `HOLDFAST_SOCKET` stays hidden, since it chooses whom the program trusts.

**Test.** `tests/base/unit_notifier_test.cpp`.

**Cost.** Whoever starts a privileged program can have it send those two notices to a socket of their choice.
