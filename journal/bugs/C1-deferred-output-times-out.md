# C1. A blocked application lost the sessions whose replies waited in a paced recovery

Status: fixed

An independent test of streams, by a model that had not written them, found it with the PostgreSQL
example. Its database stalled for 14 s just after a restart, and most terminals got a RST in place of
their reply.

Linux counts each transmission that the filter refuses as an unanswered window probe, and aborts the
socket after 8 s of them. Only the library's `process_events()` sent the ACKs that clear that count. The
filter now sends one itself as it refuses a queued socket's output, at most once in 2 s, so neither the
daemon nor the application is needed. Without that limit the ACK and the next try would chase each
other. Reporting the time-out as `try_again` was rejected, since it cannot be told from a dead peer.

`tests/daemon/test_deferred_output.py` shows it. An entry is 8 bytes larger.
