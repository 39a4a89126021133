# BP1. After a crash, a row that gives up on a terminal's backlog has no mark

Status: fixed

**Found by** an independent test of the order of events and of the wait for a peer's backlog, by a model that had not written them.

**Kind and promise.** A wrong answer with no mark, after one crash. Rule 3 of the server layer (P-order-4). The manual says that a row which waits no longer for a peer's buffer has `may_overtake`.

**How it showed.** An issuer that dials in sends 70 kB/s over 800 kbit/s. The switch is killed for 13 s, and the issuer approves a payment 1.6 s before its time-out. The row waits 5 s for the backlog, and then runs 3 s ahead of the answer. Neither has a mark (2 of 2 runs, and one more over 1 Mbit/s).

**Control.** Without the crash, or if the issuer is an upstream, the answer comes first. After a freeze of the same length, the row is marked.

**Cause.** The roll call marked the deadlines of a span of time, and after a start that span stayed empty.

**Fix.** It is that of [BP2](BP2-later-row-passes-unmarked.md).

**Test.** `SlowIssuers.ARowThatGivesOneUpAfterACrashIsMarkedAndSoIsTheAnswer`. The finder's script is `row_passes_an_unheard_issuer.py`.
