# EN9. While downloads keep a handler busy, a request of over 16 KiB is not read

Status: fixed

**Found by** an independent test of the engine, by a model that had not written it.

**How it shows.** With forty terminals reading long replies, a request of 40 kB waited 12 s or more, until the downloads had ended.

**Cause.** Bulk output and bulk reads had one budget for each turn and batch. Output asks first, and used all of it.

**Fix.** The output of `on_drain` no longer counts against reads. The same request now waits 0.1 s.

**Test.** `Turns.ALongRequestIsReadWhileDownloadsFillEveryBatch` in `tests/engine/turns_test.cpp`.

**Cost.** With bulk traffic in both directions, a turn or a batch can be twice as large. The effect on small requests was not measured beyond that script, in which they waited 0.26 s at most.
