# K5. A session that was resumed before the other rows were judged could forward a message twice

Status: fixed

The documents of 0.3.0 admitted it, and an independent test of streams reproduced it.
A process died between a COMMIT and its confirmations. Its successor resumed the receiver, whose stored output left, and died before it had
judged the sender's row. A restored database then forwarded the message again.

Only outbound sessions held such output back, and only for rows that were already `Stream`s. Now any session's output that the predecessor
stored and did not write waits for `finish_recovery()`, and the session is reset if that has not come in a hold time.

The first version of the fix stopped there, and hung `tests/capi/echo.c` and six other tests, none of which made that call after a resume.
Programs copied from that example would have lost sessions. So the wait also ends when the owner has resumed every session that has a
version record of its store, since no row can then be left to judge. That reads the file of records once, and only if some output waits.

`Unconfirmed` in `tests/client/forwarding_test.cpp` shows it. The cost is that the few replies which were stored just before a crash now
leave at the end of the recovery.
