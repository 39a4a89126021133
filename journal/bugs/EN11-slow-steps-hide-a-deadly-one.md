# EN11. A deadly step is never set aside while other steps take over 6 s

Status: open

**Found by** an independent test of the engine, by a model that had not written it.

**How it shows.** Beside steps of 8 s, one request crashed the process again and again, and another terminal spent nearly all of 100 s waiting.

**Cause.** A suspect waits only 5 s to be alone, and a death among others convicts nobody.

**What was tried or rejected.** [A patch](../experiments/blame-by-time/README.md) was written, but only its logic was tested.

**Test.** Its cases in `tests/finds/` are expected failures.
