# U11. Asking for all flags in C replaces the descriptor under a loop that only reads

Status: partly fixed

**Found by** an independent test of the clients, by a model that had not written them.

**How it showed.** A C program polled `holdfast_stream_fd()` only for reading, as the changelog advised, and called `holdfast_stream_flags()`. After a terminal's half-close, a loop with `EPOLLONESHOT` got `ENOENT` and hung, and one on `poll()` spun.

**Cause.** That call also asks `wants_write()`, which makes the descriptor the socket once the input has ended ([L4](L4-level-loop-hangs.md)).

**What was done.** The changelog's advice was wrong. Such a loop must poll `event_fd()`, as it had to in 0.3.0, and that descriptor is never replaced. The changelog and the header now say so.

**Why no more.** Leaving the question out of `holdfast_stream_flags()` would hang the level-triggered C loops of 0.3.0 in silence, and the library cannot see which kind of loop it has. A descriptor that is always writable would serve both, but they would spin for as long as a peer reads slowly. `test_an_epoll_loop_can_change_its_registration_after_the_end_of_the_input` in `tests/python/test_open_bugs.py` is expected to fail.
