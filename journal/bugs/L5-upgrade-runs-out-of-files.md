# L5. An upgraded program on streams could run out of files

Status: open

An independent test of the fixes found it, by a model that had not written them.
A loop that served 700 terminals with 1,024 files died at 311, since each stream's descriptor is now a second file ([K6](K6-stray-write.md)).
It gets `EMFILE`, and its sessions stay held. The cost was accepted, because the old descriptor could give a peer wrong bytes. The changelog gives
the step: raise the limit, or use `watch()`, as both examples do. `tests/python/test_open_bugs.py` shows it.

The socket must stay open, and the program must poll something else, so there are two files. The library could raise the soft limit by itself, but
that limit is what keeps a program on `select()` from overrunning its `fd_set`.
