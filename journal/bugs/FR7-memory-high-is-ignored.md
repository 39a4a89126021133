# FR7. The default `max_memory` ignores `MemoryHigh=`

Status: open

**Found by** an independent test of the packages and units under systemd at 0.5.0, by a model that had not written the product.

**How it shows.** Under `MemoryHigh=`, large unfinished requests can stop every terminal, because the default `max_memory` ignores that limit.
With 96 MiB, 130 unfinished requests of 1 MB got the worker throttled and killed, and its next start did not finish.

**Cause.** By reading, `shared_memory_limit` and `memory_limit` read only `memory.max`. Without swap, `memory.high` is as hard.

**To try.** Take the lesser of the two, in one function.

**Test.** [`field/memory_high_stops_every_session.py`](../../tests/finds/field/memory_high_stops_every_session.py) shows it, and is expected to fail.
