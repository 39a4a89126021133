# FR7. The default `max_memory` ignores `MemoryHigh=`

Status: fixed

**Found by** an independent test of the packages and units under systemd at 0.5.0, by a model that had not written the product.

**How it shows.** Under `MemoryHigh=`, large unfinished requests can stop every terminal, because the default `max_memory` ignores that limit.
With 96 MiB, 130 unfinished requests of 1 MB got the worker throttled and killed, and its next start did not finish.

**Cause.** By reading, `shared_memory_limit` and `memory_limit` read only `memory.max`. Without swap, `memory.high` is as hard.

**Fix.** One function reads both limits, for the library and for `holdfast check`. The library's copy of it had also ignored the first version of control groups.

**Test.** `MemoryLimit.TheLimitAtWhichAGroupIsThrottledCounts`.

**Cost.** The default `max_memory` is lower under either of those limits.
