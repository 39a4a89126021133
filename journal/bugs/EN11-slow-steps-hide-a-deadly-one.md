# EN11. A deadly step is never set aside while other steps take over 6 s

Status: fixed

**Found by** an independent test of the engine, by a model that had not written it.

**How it shows.** Beside steps of 8 s, one request crashed the process again and again, and another terminal spent nearly all of 100 s waiting.

**Cause.** A suspect waits only 5 s to be alone, and a death among others convicts nobody.

**Fix.** It shares its fix, tests and cost with [EN7](EN7-blame-counts-deaths.md).
