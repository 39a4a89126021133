# EN17. With two standbys, a bad release resets its sessions within seconds

Status: fixed

**Found by** an independent test of the engine, by a model that had not written it.

**How it shows.** Up to 9 of 10 senders of a deadly request were reset within 23 s.

**Cause.** The store remembers two programs that have crashed, so the third always seems mended.

**Fix.** It shares its fix, tests and cost with [EN7](EN7-blame-counts-deaths.md).
