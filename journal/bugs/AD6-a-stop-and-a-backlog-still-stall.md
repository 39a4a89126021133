# AD6. An orderly restart and the back end's return stall terminals for longer than intended

Status: partly fixed

**Found by** [an independent test](../reports/the-engine.md), by a model that had not written the engine.

**How it shows.** An orderly restart is meant to be no slower than `kill -9`, and the back end's return to a backlog to cost under 0.1 s. Both were measured on a modelled disk of 250 MB/s, while the machine was busy.

| Case | First | After erasure was cut into slices |
|---|---|---|
| 16 workers and 4,040 sessions: the p99.9 stall of a stop, against that of a kill (medians of three) | 0.49 s against 0.11 s | 0.41 s against 0.19 s |
| The longest wait after the back end's return, against that in its 30 s of absence | 0.25 s against 0.33 s | 0.18 s against 0.33 s |

Release 0.4.0 took 1.2 s and up to 3 s. Nothing is lost.

**Cause.** It was not traced. The second row may show only the busy machine, since the waits before the return were longer still.

**To try.** Measure both on a quiet machine first.

**Test.** There is none. The figures are tenths of a second, and the waits that a busy machine adds are as long, as the second row shows. A test's control would fail too, until the cause is known and can be asserted on.
