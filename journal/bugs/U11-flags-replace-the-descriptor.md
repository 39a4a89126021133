# U11. Asking for all flags in C replaced the descriptor under a loop that only reads

Status: fixed

**Found by** an independent test of the clients, by a model that had not written them.

**How it showed.** A C program polled `holdfast_stream_fd()` only for reading, as the changelog advised, and called `holdfast_stream_flags()`. After a terminal's half-close, a loop with `EPOLLONESHOT` got `ENOENT` and hung, and one on `poll()` spun.

**Cause.** That call also asks `wants_write()`, which made the descriptor the socket once the input had ended ([L4](L4-level-loop-hangs.md)).

**Fix.** One descriptor now serves every kind of loop, and is never replaced ([K6](K6-stray-write.md)).

**Test.** `test_an_epoll_loop_is_served_to_the_end_and_does_not_spin` in `tests/python/test_polling.py` asks `wants_write` in every turn. Its
loops that only read failed before the fix.

**Cost.** That of K6.
