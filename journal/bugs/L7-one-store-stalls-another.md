# L7. One store's stalled database holds up another store's replies in the same process

Status: open

An independent test of the fixes found it, by a model that had not written them.
Since [K4](K4-confirmed-separately.md), output waits for every snapshot that the process has outstanding, without limit. One order for each
store would cure that, but two stores may share a database and a transaction, and a message could then be forwarded twice again. That is worse
than a stall, so the fix stays. Serve independent stores from separate processes. `tests/python/test_open_bugs.py` shows it.
