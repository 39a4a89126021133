# EN10. In a worker with two stores, deadly events are never set aside

Status: fixed

**Found by** an independent test of the engine, by a model that had not written it.

**How it shows.** With a deadly record in each store, the worker crashed about 77 times in 20 s.

**Cause.** Each store takes a death with none of its own events out for an operator's restart, and tries its suspect at once.

**Fix.** It shares its fix, tests and cost with [EN7](EN7-blame-counts-deaths.md).
