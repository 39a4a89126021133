# A Stream's descriptor

## The problem

A write to a Stream's socket behind its back reaches the peer before the library can run ([K6](bugs/K6-stray-write.md)). In 0.4.0 a loop polled an
epoll set instead, but `wants_write()` put the socket under that number once the input had ended. That let stray writes through again, and broke
epoll loops ([L4](bugs/L4-level-loop-hangs.md), [U11](bugs/U11-flags-replace-the-descriptor.md)).

## The options

| Option | Gain | Cost |
|---|---|---|
| Delete `session()->fd()` and `wants_write()`, and leave `event_fd()` and `watch()`. | About 300 lines and a thread go. | Every loop that polls `fd()` or Python's `fileno()`, as the manual of 0.4.0 allows, fails until it is rewritten. |
| Keep both calls, and give a stand-in that is never the socket. | Those loops work unchanged. | A thread, and about 15 system calls an event, but only in a program that asks for the stand-in. |

Both close the hole, so users would gain nothing from the first. The stand-in stays, and the manual teaches `event_fd()` and `watch()` first.

## What can still reach the socket

A reading of the C++, C and Python interfaces found no call of a Stream that gives the socket. `watch()` adds it to the program's epoll set, but under
the program's own key, so no event carries its number.

A program can still remember the number from before it made the Stream, from `Session::fd()`, `Owner::connect()` or its own `accept()`. Moving the
socket to a new number when the Stream takes it was ruled out:

- Linux keys an epoll registration by the file and the number together. A program must poll a connecting socket, and if that registration is still there at
  the move, it goes on reporting and can no longer be changed or removed. The PostgreSQL example relies on `watch()` replacing it.
- If the old number is closed, the next socket takes it, and the stray write goes to another terminal.

A write to a number that the program has given away is therefore beyond the library, as it is for any socket. The Stream compares its offsets with the
socket's before each write and after each read, and resets the session if they differ.
