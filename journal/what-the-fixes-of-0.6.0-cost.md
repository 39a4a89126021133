# What the fixes of 0.6.0 cost

No fix was timed alone. Each table compares a commit of this release with 0.5.0 (5c613f5), on `tollgate.toml`, in three runs of each that took turns on a machine that ran nothing else.

## After the store's judgement, the endings and TLS (8d182c93)

No run lost a session.

| | 0.5.0 | 8d182c93 |
|---|---|---|
| Resume p99.9 of the worst fault, in seconds | 0.71, 0.72, 0.55 | 0.60, 0.53, **2.40** |
| CPU seconds per Gbit | 4.1, 4.4, 5.8 | 4.5, 5.6, 5.8 |

The 2.40 s misses the target, and has not been traced. That run also waited longest for its virtual processors.

Three cases of `tests/drill/test_main_job.py` failed near that commit, on a machine of 32 cores whose load was 50 to 85. `test_the_shim_fails` had 2,229 resets without an excuse, and in another a worker exited with 1.
They passed on the quiet machine. They have not been traced, nor compared with 0.5.0 under the same load.

## After order, blame and the wire (bd6de983)

`wan.toml` ran as well. Each run had 60,000 sessions, and none lost one or broke a promise.

| | 0.5.0 | bd6de983 |
|---|---|---|
| `tollgate.toml`: resume p99.9 of the worst fault, in seconds | 0.53, 0.54, 0.57 | 0.60, 0.77, 0.58 |
| `tollgate.toml`: CPU seconds per Gbit | 6.05, 5.69, 5.60 | 5.94, 6.00, 5.95 |
| `wan.toml`: resume p99.9 after 4 s | 0.70, 0.72, 0.99 | 0.91, 0.98, 0.88 |
| `wan.toml`: resume p99.9 after 20 s | 1.10, 1.02, 1.06 | **1.32, 1.50, 1.59** |
| `wan.toml`: CPU seconds per Gbit | 25.2, 24.2, 25.1 | 26.3, 26.3, 26.9 |

So every recovery of `wan.toml` from the long outage now misses its required 1.09 s. A capture shows that the cause is the backlog of sessions with split requests, whose windows [now stay open](bugs/CW1-paced-recovery-loses-uploaders.md).

## After the slow start of reopenings and the remaking of copies (5cb3efe2)

No run lost a session or broke a promise.

| | 0.5.0 | 5cb3efe2 |
|---|---|---|
| `tollgate.toml`: resume p99.9 of the worst fault, in seconds | 0.64, 0.60, 0.60 | **1.01**, 0.84, 0.62 |
| `tollgate.toml`: CPU seconds per Gbit | 5.77, 5.45, 4.74 | 6.03, 5.87, 5.83 |
| `wan.toml`: resume p99.9 after 4 s | 0.95, 0.93, 0.83 | **1.20**, 1.03, 0.98 |
| `wan.toml`: resume p99.9 after 20 s | 1.02, 0.99, **1.22** | **4.62, 1.34, 1.25** |
| `wan.toml`: CPU seconds per Gbit | 25.8, 24.8, 25.3 | 28.7, 25.4, 26.2 |

Every recovery of `wan.toml` from the long outage still misses its required 1.09 s. The 4.62 s also misses the 3 s that is required of the slowest session, and has not been traced.
That run, the first in each row, waited 331 s in all for its virtual processors, and the others from 106 to 238 s.

Five runs of `estate.toml` at that commit, on another quiet machine, lost no session. Their resume p99.9 was 0.53 to 0.68 s.

## After the last fix (1675cdca)

Four scenarios ran five times each, in turn with 0.5.0. None of the forty runs lost a session or broke a promise. [The manual](../docs/performance.md#060) has the medians.

| | 0.5.0 | 1675cdca |
|---|---|---|
| `tollgate.toml`: resume p99.9 of the worst fault, in seconds | 0.78, 0.55, 0.51, 0.54, 0.60 | **1.13**, 0.53, 0.57, 0.68, 0.74 |
| `tollgate.toml`: CPU seconds per Gbit | 5.98, 5.19, 5.57, 5.81, 4.85 | 5.06, 6.08, 5.99, 6.05, 6.07 |
| `wan.toml`: resume p99.9 after 4 s | 0.72, 0.85, 0.83, 0.75, 0.73 | 0.98, 0.93, 0.93, 1.01, 0.97 |
| `wan.toml`: resume p99.9 after 20 s | 0.98, **1.47, 1.10**, 0.97, 1.01 | **1.31, 1.23, 1.30, 1.31, 1.28** |
| `failover.toml`: the worst stall p99.9 | **1.43**, 0.28, 0.26, 0.22, 0.23 | 0.82, 0.57, 0.23, 0.84, 0.29 |
| `failover.toml`: the worst session | 1.43, 0.28, 0.26, 0.23, 0.24 | 1.31, 0.57, 1.20, 0.84, 0.29 |
| `estate.toml`: resume p99.9 of the worse fault | 0.67, 0.64, 0.64, 0.63, 0.63 | 0.67, 0.66, 0.75, 0.64, 0.66 |
| Seconds spent waiting for virtual processors | 638, 95, 74, 22, 82 | 406, 14, 25, 369, 32 |

So the fixes cost about 4% more CPU over all four, and 0.2 to 0.3 s in each recovery on the shared link. The host's other tenants explain some of the worst runs, but not the stalls of 0.57 s and 1.20 s in the second and third
runs of `failover.toml`. Those have not been traced.
