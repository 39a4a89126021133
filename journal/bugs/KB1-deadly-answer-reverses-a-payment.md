# KB1. An answer that crashes a release lets its payment time out

Status: open

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. An independent test then reproduced it.

**How it shows.** An upstream's answer that crashes a release twice becomes an undelivered row, so its payment is reversed even after a rollback.
Three of five answered payments were reversed, although the rollback came 9 s before their time-out.

**Cause.** `Engine::give_up` drops an upstream's message early, by choice, to keep the link.

**To try.** Offer the row to the next release, and mark time-outs as doubtful meanwhile.

**Test.** [`again/deadly_answer_reverses_payment.py`](../../tests/finds/again/deadly_answer_reverses_payment.py) shows it, and is expected to fail.
