# KB11. A damaged or failed copy is not remade until a restart

Status: partly fixed

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. That reading did not reproduce it.

**How it shows.** A second fault loses acknowledged data if the first was never mended. Such a loss is reported.

**Cause.** Copies were scrubbed and repaired only when a store was opened.

**Fix.** Each copy's records files are now read from the disk every hour, and mended from the twin. They are the only data that is not also in memory.

**What is left.** A copy that has failed is remade only by a start, and an alert asks for one. Remaking it unasked would write to the bare mount point of a disk
that has gone. Damage to a quiet store's logs and pieces also waits for the next start, and the default mirror shares the store's disk.

**Tests.** `Return.RecordsThatAreDamagedWhileTheStoreServesAreMendedInTime`.

**Cost.** Each hour both copies' backlogs are read, at 50 MB/s at most.
