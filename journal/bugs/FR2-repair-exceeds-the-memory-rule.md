# FR2. A repair needs more memory than the manual asks for

Status: open

**Found by** an independent test of the packages and units under systemd at 0.5.0, by a model that had not written the product.

**How it shows.** Repairing a damaged or restored copy can need more memory than the sizing rule gives, so every start is killed.
A worker that served in 74 MiB was killed 14 times in a row under `MemoryMax=288M`, and all 20 terminals were reset.

**Cause.** By reading, `survey_fully` holds all four logs and a recovered image of each copy at once.

**To try.** Map the logs, rank the copies by their headers, and recover one copy at a time.

**Test.** [`field/repair_exceeds_the_memory_rule.py`](../../tests/finds/field/repair_exceeds_the_memory_rule.py) shows it, and is expected to fail.
