# P1. A disk that is away for 0.3 s costs rows, records or the whole store

Status: fixed

**Found by** an independent test of power cuts and disk errors, in a guest, by a model that had not written the store.

**How it showed.** Reads failed for under a second. Rows and records came back as damaged and were then erased, and a quiet store got a new identity.

**Cause.** An unreadable block became zeros after three tries in a row, unless one read had more than 16. Small files never have.

**Fix.** `DiskReader` gives a block up only after it has failed three more times over 0.3 s, each time between two direct reads of a log that succeed and give more than zeros. Otherwise the worker exits
and changes nothing. The limit of 16 is for a whole recovery, or for all that one opening reads of records files. An unreadable store cannot pass for a new one, since the probe then fails too.
A probe by writing would miss a disk that fails only reads, and one of `identity` can be answered from cached metadata.

**Tests.** The first four in `tests/store/disk_error_test.cpp`.

**Cost.** A block that is really bad delays the start by 0.3 s. A store with more than 16, or with one on a file system without `O_DIRECT`, must be copied to a sound disk first.
