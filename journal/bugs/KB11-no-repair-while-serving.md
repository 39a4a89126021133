# KB11. A damaged or failed copy is not remade until a restart

Status: open

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. That reading did not reproduce it.

**How it shows.** A damaged or failed copy is not remade until a restart, so a second fault loses acknowledged data; the default mirror also shares the store's disk.
Such a loss is reported.

**Cause.** Copies are scrubbed and repaired only when a store is opened.

**To try.** Repeat the scrub, and remake a copy while serving.

**Test.** None is expected to fail. `tests/server/test_bad_disks.py` asserts the present behaviour.
