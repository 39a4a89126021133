# SR3. Under `hidepid`, a supervisor does not replace its frozen keyed worker

Status: open

**Found by** an independent test of what the code assumes of other software at 0.5.0, by a model that had not written the product.

**How it shows.** With `hidepid` and a store key, a supervisor does not replace its own frozen worker.
All 20 terminals still waited 25 s after a SIGSTOP. Without either setting, every freeze was mended.

**Cause.** By reading, `hidepid` also hides one's own process once it is non-dumpable, and the watchdog counts no hidden time inside the library.

**To try.** Use the second pulse of FR6. A supervisor can also learn of a stop from `waitpid`.

**Test.** [`sources/hidden_worker_stays_frozen.py`](../../tests/finds/sources/hidden_worker_stays_frozen.py) shows it, and is expected to fail.
