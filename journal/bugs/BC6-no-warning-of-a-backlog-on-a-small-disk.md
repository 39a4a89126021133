# BC6. `HoldfastNearALimit` stays quiet when the disk's room lowers the limit on records

Status: fixed

**Found by** an independent test of the operator's tools and procedures, by a model that had not written them.

**How it shows.** The back end is away, and the store's disk has 600 MiB, with the default `max_record_backlog`. That is below the sizing rule, but a larger disk that other files have filled should behave alike. All 10 small terminals waited, with the backlog's ratio at 0.06 to 0.09 and no full disk reported. Neither `HoldfastNearALimit` nor `HoldfastDiskStalled` was even pending under a real Prometheus, in 4 of 4 runs. Only alerts of the stall itself came, such as `HoldfastInputUnhandled`, which blames a hung step. One earlier run did not manage to stop the input. With a `max_record_backlog` of 50 MiB, the ratio passes 1 and the alert is pending (2 of 2).

**Cause.** By reading. `HealthReport` publishes `max_record_backlog` as the limit, whereas `limit_for` in `src/engine/backlog.cpp` applies a lower one.

**Fix.** The engine publishes the limit that is in force.

**Test.** Only `tools/small_disk_backlog_gives_no_warning.py` in `tests/finds/`, which then held.
