# KB1. An answer that crashes a release lets its payment time out

Status: fixed

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. An independent test then reproduced it.

**How it shows.** An upstream's answer that crashes a release twice becomes an undelivered row, so its payment is reversed even after a rollback.
Three of five answered payments were reversed, although the rollback came 9 s before their time-out.

**Cause.** `Engine::give_up` drops an upstream's message early, by choice, to keep the link.

**Fix.** An upstream's deadly message is set aside like any other, and time-outs wait for it, so a rollback saves it. It becomes a row after 15 minutes, or once it has waited for `order_limit`. Every deadline that is running then gets the stored mark `may_overtake`.

**What was tried or rejected.** Offering the row to the next release would need it to pass for a message again, behind later ones and perhaps on another link.

**Test.** `Waits.ARollbackSavesAnUpstreamsDeadlyAnswer` and the two cases after it in `tests/engine/waits_test.cpp`. The simulation requires a mark on every time-out that overtakes an answer.

**Cost.** Without a limit, one deadly message stops its link and the store's time-outs for at least 15 minutes.
