# EN17. With two standbys, a bad release resets its sessions within seconds

Status: open

**Found by** an independent test of the engine, by a model that had not written it.

**How it shows.** Up to 9 of 10 senders of a deadly request were reset within 23 s.

**Cause.** The store remembers two programs that have crashed, so the third always seems mended.

**What was tried or rejected.** [A patch](../experiments/blame-by-time/README.md) was written, but only its logic was tested.

**Test.** Its cases in `tests/finds/` are expected failures.
