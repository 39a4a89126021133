# L4. The level-triggered loop of 0.3.0 hung after the fix of K6

Status: fixed

**Found by** an independent test of the fixes, by a model that had not written them.

**How it showed.** Such a loop stops polling for reading once the input has ended, and polls for writing while `wants_write()`. A terminal that
half-closed got 75 kB of a reply of 4 MB.

**Cause.** The descriptor had become an epoll set, which is never writable.

**Fix.** It is now one that is writable whenever `pump()` is due ([K6](K6-stray-write.md)). Such a loop also relied on the socket's hang-up. So
the descriptor hangs up when the socket fails, and `wants_write()` stays true from the end of both directions until the stream has finished.

**Failed attempt.** The number first became the socket itself once the input had ended. That served `select()` and `poll()`, but an epoll loop
got `ENOENT` when it next changed its registration.

**Test.** `tests/python/test_polling.py` runs four kinds of epoll loop, one on `select()`, and one that polls for nothing. Those on epoll with a
long reply, and the last, failed before the fix.

**Cost.** That of K6.
