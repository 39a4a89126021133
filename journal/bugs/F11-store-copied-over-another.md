# F11. Copying a store over another's files erases its waiting records

Status: fixed

**Found by** an independent test of the operator's procedures, by a model that had not written them.

**How it showed.** The real store was put back with `cp -a` over a directory where a backup had run. None of its 50 records was delivered or reported. An empty file with a spent file's name did the same.

**Cause.** Names were trusted. Of two records files with the same numbers the longer was kept, and a spent file's name moved the reader's cursor.

**Fix.** Runs that overlap are read and compared by their records' openings, and the store is refused if they differ. Choosing one would be a guess, since both may hold payments. A spent file's name now only
accounts for records that are missing.

**Tests.** `tests/store/mixture_test.cpp`.

**Cost.** After a crash in the middle of a checkpoint, the start reads the overlapping records file. After one on a full disk, a few more records may be offered again.
