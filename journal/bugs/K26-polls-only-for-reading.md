# K26. A loop that polled a stream only for reading hung after a resume

Status: fixed

The documents of 0.3.0 admitted it, and an independent test of streams reproduced it.
Stored or carried input does not make a socket readable. `event_fd()` and the deadline for an over-long message relied on the socket's being
writable, and so were silent while its send buffer was full.

Every descriptor that a stream gives is now an epoll set ([K6](K6-stray-write.md)). Whatever the socket cannot show is announced by a timer in
that set, which exists only while it is needed. That replaced the process-wide list of alarms, which `process_events()` had to ring. One
eventfd for all streams would not do, since the kernel lets one file wake at most 500 nested epoll sets.

The two tests named `...IsAnnouncedAlthoughTheSocketIsFull` in `tests/client/stream_rules_test.cpp` show it.
