# TL9. A restart reset a healthy peer that padded its records

Status: fixed

**Found by** an independent test of TLS, by a model that had not written it.

**How it showed.** 100 padded messages and part of another were waiting at a kill. The successor reset the session as `message_too_long`.

**Cause.** Input can be dropped only up to a point at which the state is known, and a load made one point for all of it.

**Fix.** A point is made at least every 64 KiB.

**Test.** `DropConsumedRecordsThatWereLoadedTogether` in `tests/tls/channel_test.cpp` failed before.

**Cost.** A cipher is set up once for each 64 KiB of a long read.
