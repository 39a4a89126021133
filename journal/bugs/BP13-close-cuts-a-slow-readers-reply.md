# BP13. A terminal that reads slowly but steadily still loses its reply after a handler's `close()`

Status: fixed

**Found by** an independent test of the order of events and of the wait for a peer's backlog, by a model that had not written them.

**Kind and promise.** Committed output is lost in plain use, which is new since 0.5.0. It is a remainder of BN5, which is marked as fixed. The comment on `close()` admits a reset "once its output stands still", but this terminal never stops reading.

**How it shows.** A handler with no `on_close` sends 400 kB and calls `close()`. The terminal sends 20 kB, and reads 4 kB/s with Linux's default buffers. It is reset as `message_too_long`, with 106 kB of the reply (2 of 2).

**Control.** If it sends 10 kB, if it reads 11.5 kB/s, or under release 0.5.0, it gets the whole reply.

**Cause.** The reset came after five reviews, a second apart, in which the peer had acknowledged no output. Linux reopens a full window in large steps, which at that rate are more than 5 s apart.

**Fix.** The reply stands still only after 30 reviews, as it does for a session's own timer.

**What was rejected.** Without any limit, a terminal that reads nothing until its own write has ended would wait for ever, since its input is no longer read.

**Test.** `Closes.LetASlowReaderHaveTheReplyAlthoughItHasSentTooMuch` in `tests/engine/endings_test.cpp` failed before. The script is `close_cuts_a_slow_readers_reply.py`.

**Cost.** A terminal that reads nothing keeps its session for 25 s longer. One whose window stays shut for over 30 s is still reset.
