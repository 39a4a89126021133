# K6. A stray write to a stream's descriptor gave the peer wrong bytes

Status: partly fixed

The documents of 0.3.0 admitted it, and an independent test of streams reproduced it.
If stored output still waited for a resumed socket, and the process wrote to that socket and died, the peer read the stray bytes in place of
stored ones. No check can help, since they leave before the library runs again.

A `Stream` now never gives out its socket. `session()->fd()`, `holdfast_stream_fd()` and Python's `fileno()` give an epoll set that holds the
socket, on which reads and writes fail. The checks on the socket's offsets stay, for a program that knew the number before it made the stream.

`ItsDescriptorsCanOnlyBePolled` in `tests/client/stream_rules_test.cpp` shows it. There are three costs. The descriptor is one more open file.
That did not fit the PostgreSQL example's 15,000 sessions in 20,000 files, so `Stream::watch()` adds the socket to the program's own epoll
set instead. An epoll set is never writable, so a loop must always poll it for reading. And it takes no socket options: use `set_option()`.

That broke the level-triggered loops of 0.3.0. A program that asks `wants_write()` therefore gets the socket once the input has ended, and can
still make this mistake then: see [L4](L4-level-loop-hangs.md).

No descriptor can close that gap by itself. Such a loop needs one that is writable exactly when the socket is, reports its hang-up, and refuses
writes. An epoll set is never writable, a socket cannot be reopened for reading only, and an unconnected socket is always writable, so the loop would spin for as long
as a terminal is slow. A thread of the library's that mirrors each socket onto an eventfd could do it. That was weighed and not built.
