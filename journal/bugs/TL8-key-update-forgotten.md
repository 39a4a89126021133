# TL8. A restart forgot a requested KeyUpdate

Status: fixed

**Found by** an independent test of TLS, by a model that had not written it.

**How it showed.** Two requests came within one unfinished message, and the first was answered. After a kill, data followed under the old key.

**Cause.** The count rose by one for each call that met any request, and a load makes one call.

**Fix.** Each request is counted.

**Test.** `AnswerASecondKeyUpdateAfterACrash` in `tests/tls/channel_test.cpp` failed before.

**Cost.** None.
