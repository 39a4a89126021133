# C3. A level-triggered relay never forwarded its first request

Status: fixed

An independent test of streams found it, by a model that had not written them.
The loop polled the socket for writing only while `wants_write()`, which stayed false until the next `pump()`. So it missed the events that
announced released output and the deadline for an over-long message.

A stream's descriptor is now an epoll set ([K6](K6-stray-write.md)), which is readable for every reason to pump, so nothing depends on
`wants_write()`. `TheLastConfirmationWakesTheStreamThatWaited` in `tests/client/forwarding_test.cpp` and the tests of
[K26](K26-polls-only-for-reading.md) show it.
