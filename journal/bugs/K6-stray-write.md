# K6. A stray write to a stream's descriptor gave the peer wrong bytes

Status: partly fixed

**Found by** the documents of 0.3.0, which admitted it. An independent test of streams reproduced it.

**How it showed.** Stored output still waited for a resumed socket, and the process wrote to that socket and died. The peer read the stray bytes
in place of stored ones.

**Cause.** A `Stream` gave out its socket. No check can help, since the bytes leave before the library runs again.

**Fix.** `session()->fd()`, `holdfast_stream_fd()` and Python's `fileno()` give a descriptor that stands in for the socket and leads to no peer
(`src/client/stand_in.hpp`). It is a Unix datagram socket, which is both readable and writable when `pump()` is due, and neither otherwise. One
thread passes the sockets' events on to all of them. A write to it fails, a read gives no bytes, and a shutdown is reported as `socket_closed`
with the session held. The checks on the socket's offsets stay, for a program that knew the number before it made the stream.

[A later review](../stream-descriptor.md) kept this design.

**Failed attempts.** The first stand-in was an epoll set. That is never writable, so the level-triggered loops of 0.3.0 hung
([L4](L4-level-loop-hangs.md)). Putting the socket under the same number once the input had ended served some of those, but brought this bug back
in that state, and broke epoll loops ([U11](U11-flags-replace-the-descriptor.md)). An eventfd and a pipe were ruled out on paper. Each is always
readable or writable, so a loop that polls for both would spin while a terminal is slow. The filter could instead refuse bytes that the library
has not announced, but that takes a call for each write, and another thread's write could still come between the two.

[Moving the socket to a new number](../experiments/stream-limits/README.md) when the Stream is made, with a dead end left under the old one, disarmed a remembered number. But a program that had registered that number with epoll could then no longer remove it, and it went on reporting.
Every program has to poll a connecting socket, so that breaks sound ones. The new number would also be as open to a stray write as any other in the process.

**What is left.** A write to a number from before the Stream was made reaches the peer. `test_a_write_to_a_remembered_number_does_not_reach_the_peer` in `tests/python/test_open_bugs.py` is expected to fail. The filter's check, above, has not been tried.

**Test.** `test_a_stray_write_is_refused_after_the_end_of_the_input_too` in `tests/python/test_polling.py` failed before the last change.
`ItsDescriptorsCanOnlyBePolled` in `tests/client/stream_rules_test.cpp` covers the other states.

**Cost.** The descriptor is one more open file ([L5](L5-upgrade-runs-out-of-files.md)), and takes no socket options: use `set_option()`. A process that asks for one has
one more thread and five more files, and each event takes a switch of threads and about 15 system calls. `event_fd()` and `watch()` need none of those.
