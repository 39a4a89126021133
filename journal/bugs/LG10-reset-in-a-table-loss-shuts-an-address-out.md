# LG10. A reset during a table loss shuts its address out

Status: fixed

**Found by** an independent test of payment switches under load and faults at 0.5.0, by a model that had not written the product.

**How it showed.** A terminal that resets while the table is being replaced and the gateway is away is shut out for a hold time.
Between 3 and 2,072 terminals waited over 8 s, and some for 56 s.

**Cause.** The session's record ended just after the refill had read it. Its new entry was therefore held, with unknown input, and no owner came for a session whose record had ended.

**Fix.** Once a store's owner has recovered, each sweep compares the entries that are still refilled with their records. It ends those whose records have ended, with no RST if the peer had reset or closed.
Doing that in the judge would have missed a living owner, which ends the record itself and judges nothing.

**Test.** `test_a_record_that_ends_behind_the_refill_ends_its_entry` in `tests/order/test_debts.py` failed without the fix.

**Cost.** After a table loss, a sweep reads the record of each session that a recovered store has yet to resume.
