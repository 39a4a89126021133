# BK6. The marks of an overtaking are lost in a reboot, and a payment can lack its mark in two other ways

Status: fixed

**Found by** an independent test of the waits for earlier input, by a model that had not written them.

**Kind and promise.** A missing mark. The manual: the earlier input has `overtaken()`, and both marks survive a crash.

**How it shows.** With `order_limit` at 500 ms, a stored payment's step is rolled back, and its reversal goes ahead, marked. The host then reboots. The payment's step comes with `overtaken` false (2 of 2). If the reversal's step was being rolled back too, as in an outage of the database, it loses `may_overtake` in the reboot and runs first, so that neither has a mark (2 of 2). A payment that Nagle's rule kept behind a heartbeat while its worker was down has no mark either, although the heartbeat has one (2 of 2). The payment also loses its mark without a reboot if the next process has no `order_limit`, as when an operator sets one only to clear a jam.

**Control.** After a kill, a table loss or a restart of the daemon, the payment has the mark. Both keep theirs through resets, kills and table losses in seven other combinations. Without the heartbeat, the payment is marked.

**Cause.** A connection's overtaking is noted only in the header of the version records, which a reboot loses. Only a deadline's is in the store. `Line::overtaken_before()` also does not read that word if the limit is zero. After a reboot, a stored line that went ahead seems to be granted its turn at once. `Slot::is_overtaken()` counts a backlog in the peer only for upstreams.

**Fix.** The shared time of the last overtaking is read whatever the limit, and is also compared with the date of a terminal's backlog. A session that has ended keeps `may_overtake`. With a limit, all that terminals had stored before a reboot is `overtaken`, since that time is lost.

**What is left.** Without a limit, a reboot can lose the mark of input that was overtaken only because its worker was full, unless its session was saved meanwhile.

**Test.** `test_the_mark_outlasts_the_limit` in `tests/order/test_limit.py`, and `Waits.WithALimitARebootMarksWhatWasStored` in `tests/engine/waits_test.cpp`.
