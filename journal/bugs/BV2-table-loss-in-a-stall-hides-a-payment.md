# BV2. A table loss during a disk stall lets reversals pass payments that are still in their terminals, with no mark

Status: open

**Found by** the random load of `tests/finds/ledger`, in the copy that records marks, on eleven fresh seeds at 5cb3efe2.

**How it shows.** In seed 310308, a program on steps has one copy's disk stalled for 6.8 s, and the table is lost 1.9 s into that. The path's delay is 40 ms. Terminals had sent pipelined payments, given up, dialled again and reversed.
23, 16 and 11 payments were handled after their reversals in three runs, and neither side had a mark. In the three that were read, the reversal ran 0.8 s after the table loss, and the payment reached the host only when the stall had ended.
It was 12 at 253af765, so the later fixes did not bring it.

Seed 310303 had one such payment, which was 0.36 s on its way and went to another store. It did not come again in one more run, and may have another cause.

**Cause.** It has not been traced. The guess is that the refilled entry no longer knows of the late ACK behind which the terminal keeps its payment, or dates that backlog after the redial.

**The rest of those runs.** No request was lost or handled twice. One seed had 60,000 terminals and 296,627 payments, with no wrong answer and no mark, and failed only for one wait of 3.0 s. Two of the other ten were clean.
Five had ages that were too low ([KB9](KB9-age-errs-both-ways.md)), three had waits of over 3 s with no fault on, and one had eleven deadlines over 6 s late. Those ten marked 3,044 deadlines and 235 inputs with `may_overtake`, and 22,161 inputs with `overtaken`.

**Test.** There is none yet. The load in `tests/finds` does not record marks, so it would fail for marked overtakings too.
