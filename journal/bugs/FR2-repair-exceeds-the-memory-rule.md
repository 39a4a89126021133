# FR2. A repair needed more memory than the manual asks for

Status: fixed

**Found by** an independent test of the packages and units under systemd at 0.5.0, by a model that had not written the product.

**How it showed.** A worker that served in 74 MiB was killed 14 times in a row under `MemoryMax=288M`, and all 20 terminals were reset.

**Cause.** `survey_fully` held all four logs and a recovered image of each copy at once.

**Fix.** It keeps one image at a time, and recovers the chosen copy again if that was not the last. With 54 MB of rows, the peak of a repair fell from 176 to 124 MiB, against 61 MiB for a sound start.

A repair then still held both copies' logs, where the sizing rule counts one copy's. It now has one copy's in memory at a time. Of the twin it keeps the batches' headers, and reads
a batch only where its own is damaged.

**Tests.** `RepairsMemory.HoldsTheLogsOfOneCopyAtATime`, which measured 25 MB for a log of 12 MiB before, and [the finder's script](../../tests/finds/field/repair_exceeds_the_memory_rule.py).

**Cost.** A repair reads the directory's logs twice. If the mirror is the better copy, it is also read and recovered twice.
