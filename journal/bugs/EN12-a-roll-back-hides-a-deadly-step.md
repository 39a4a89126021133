# EN12. A deadly step that is rolled back once in each life crashes the process for ever

Status: fixed

**Found by** an independent test of the engine, by a model that had not written it.

**How it shows.** A program rolled its steps back until its database had connected. One deadly request then crashed it 30 times in 50 s.

**Cause.** A suspect that has come back once is no longer run alone, so no death can convict it.

**Fix.** It shares its fix, tests and cost with [EN7](EN7-blame-counts-deaths.md).
