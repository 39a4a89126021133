# L7. One store's stalled database holds up another store's replies in the same process

Status: open

An independent test of the fixes found it, by a model that had not written them.
Since [K4](K4-confirmed-separately.md), output waits for every snapshot that the process has outstanding, without limit. One order for each
store would cure that, but two stores may share a database and a transaction, and a message could then be forwarded twice again. That is worse
than a stall, so the fix stays. Serve independent stores from separate processes.

No rule can do better with what the library sees. It sees that one stream's snapshot is outstanding while another's is confirmed. That looks the same
whether the first is stuck in another database, or was in the same transaction and is about to be confirmed. Two ways round that were ruled out on paper:

- Release the output after a time, and mark the first stream's older row as stale. A crash while its database is stalled would then reset a sound
  session, and that is when an application is most likely to exit.
- Let a reply to a stream's own input go, as 0.3.0 did. The reply may still carry another stream's message, which was one of K4's ways in.

`tests/python/test_open_bugs.py` has a test for two stores, and the successor of 0.3.0's `AReplyWaitsForNoOtherStream` for one. Both are expected to
fail. `AReplyLeavesOnceTheEarlierSnapshotsAreConfirmed` in `tests/client/forwarding_test.cpp` shows that the wait goes no further.
