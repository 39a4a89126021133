# LG2. A RST just after the resume costs a payment its age and its place

Status: fixed

**Found by** an independent test of payment switches under load and faults at 0.5.0, by a model that had not written the product.

**How it showed.** A payment whose terminal closed in an outage can get an age of zero, run after its reversal, and escape `abandoned = "drop"`.
That happened to 9 of 200 payments that were 5 s old, when stored output drew a RST before the payment was read.

**Cause.** The filter keeps the arrival of a reset session's input only while a living owner watches that session. A new owner began to do so with its first batch, which came after the splice.

**Fix.** The server layer and `Stream::resume()` both declare each session before they splice it. So a row whose resume has to be repeated also keeps its debt through `finish_recovery()`.
That left `"drop"` broken, since it waited only for a FIN. A RST that comes before the outage's input has been committed now counts as that FIN.

**Test.** The cases of `test_a_payment_keeps_its_age_if_its_resume_draws_a_reset` in `tests/order/test_debts.py` failed without the fix. Those for handlers raced their kill, so `test_and_so_it_does_with_a_handler` has the path lose the stored output instead.

**Cost.** The server layer makes one more call to the filter for every 64 splices, and a Stream makes one for each.
