# FR13. The shipped unit did not work for a Stream program

Status: fixed

**Found by** an independent test of the packages and units under systemd at 0.5.0, by a model that had not written the product.

**How it showed.** With the Redis example, the unit stayed `activating`. With `Type=simple`, the watchdog restarted it five times in 10 s.

**Cause.** Only the server layer reported readiness and fed the watchdog.

**Fix.** The shipped units set `HOLDFAST_NOTIFY=1`. An `Owner` then reports at its first `listen()`, or when its loop turns after a recovery or as a standby, and a thread feeds the watchdog. The program needs no change.

**Wrong turns.** Doing so under every unit would hide the hang of a program that feeds the watchdog itself. Feeding it from `process_events()` would get a program killed whose commit takes over 1.5 s.

**Test.** `tests/python/test_units.py`, whose first two cases were seen to fail without the fix.

**Cost.** One thread. A frozen process is replaced, but a loop that hangs is not, since the library cannot tell it from one that waits for its database.
