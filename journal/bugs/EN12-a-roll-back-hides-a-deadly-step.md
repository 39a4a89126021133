# EN12. A deadly step that is rolled back once in each life crashes the process for ever

Status: open

**Found by** an independent test of the engine, by a model that had not written it.

**How it shows.** A program rolled its steps back until its database had connected. One deadly request then crashed it 30 times in 50 s.

**Cause.** A suspect that has come back once is no longer run alone, so no death can convict it.

**What was tried or rejected.** [A patch](../experiments/blame-by-time/README.md) was written, but only its logic was tested.

**Test.** Its cases in `tests/finds/` are expected failures.
