# LG2. A RST just after the resume costs a payment its age and its place

Status: open

**Found by** an independent test of payment switches under load and faults at 0.5.0, by a model that had not written the product.

**How it shows.** A payment whose terminal closed in an outage can get an age of zero, run after its reversal, and escape `abandoned = "drop"`.
That happened to 9 of 200 payments that were 5 s old, when stored output drew a RST before the payment was read.

**Cause.** A resumed session is not watched by its new owner until the first declaration, so the filter forgets the arrival when the session ends.

**To try.** Declare each session before it is spliced. A prototype gave the right order and ages in two runs.

**Test.** [`ledger/reset_at_resume_lets_reversal_overtake.py`](../../tests/finds/ledger/reset_at_resume_lets_reversal_overtake.py) shows it, and is expected to fail.
