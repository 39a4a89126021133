# SR3. Under `hidepid`, a supervisor did not replace its frozen keyed worker

Status: fixed

**Found by** an independent test of what the code assumes of other software at 0.5.0, by a model that had not written the product.

**How it showed.** All 20 terminals still waited 25 s after a SIGSTOP. Without either setting, every freeze was mended.

**Cause.** `hidepid` also hides one's own process once it is non-dumpable, and the watchdog counts no hidden time inside the library.

**Fix.** A watcher that cannot see a thread asks `waitid` whether its child is stopped. Any other watcher has the ticker of [FR6](FR6-keyed-gateway-stays-frozen.md).

**Tests.** `tests/watch/watchdog_test.cpp`.

**Cost.** None.
