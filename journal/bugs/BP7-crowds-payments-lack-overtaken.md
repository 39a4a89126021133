# BP7. Payments that are passed over in a crowd of more than 32 lack `overtaken()`

Status: fixed

**Found by** an independent test of the order of events and of the wait for a peer's backlog, by a model that had not written them.

**Kind and promise.** A missing mark, after one crash. The README says of EN16 that "both are marked", and the manual's table of unfinished waits says so too.

**How it showed.** Forty terminals behind one address dial in an outage, and send a heartbeat and then a payment. Each dials again and reverses. All 40 reversals run first, with `may_overtake`, and none of the 40 payments has `overtaken()` (3 of 3). A program that looks for an earlier reversal only when a payment is marked carries all of them out.

**Control.** With ten terminals, every payment comes first.

**Cause.** A connection that went ahead in doubt was marked, but did not tell the other sessions of that.

**Fix.** It now notes its opening, as one that reaches the limit does.

**Test.** `test_both_are_marked_if_a_crowd_is_not_asked` in `tests/order/test_backlogs.py`. The finder's script is `crowds_payments_lack_their_mark.py`.

**Cost.** Unrelated input that was waiting at that opening is marked too.
