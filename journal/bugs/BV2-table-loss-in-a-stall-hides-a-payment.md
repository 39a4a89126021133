# BV2. A table loss during a disk stall lets reversals pass payments that are still in their terminals, with no mark

Status: fixed

**Found by** the random load of `tests/finds/ledger`, in the copy that records marks, on eleven fresh seeds at 5cb3efe2.

**How it shows.** In seed 310308, a program on steps has one copy's disk stalled for 6.8 s, and the table is lost 1.9 s into that. The path's delay is 40 ms. Terminals had sent pipelined payments, given up, dialled again and reversed.
23, 16 and 11 payments were handled after their reversals in three runs, and neither side had a mark. In the three that were read, the reversal ran 0.8 s after the table loss, and the payment reached the host only when the stall had ended.
It was 12 at 253af765, so the later fixes did not bring it.

Seed 310303 had one such payment, which was 0.36 s on its way and went to another store. It did not come again in one more run, and may have another cause.

**Cause.** Between a table loss and a worker's joining the new table, the filter does not answer that worker. The library then presumes what the new table will say of a session. It presumed that input was owed, but not that the peer might have kept more back.
A worker knows for itself what its own sessions owe, so nothing was left to wait for. The capture shows the reversal's step 16 ms before that worker took its sessions back. The stall only kept reversals waiting until that moment.

**Fix.** The presumption now has the backlog that the refilled entry gets. A resize or an upgrade keeps the table's callers, and a look at a frozen table gives no answer at all, so neither had this mistake. Streams rely on the presumed debt, and did not have it either.
The search for it elsewhere found [BV3](BV3-slow-redial-loses-its-mark.md).

**A wrong guess** was that the refilled entry had forgotten the late ACK. It has a backlog from the start.

**The rest of those runs.** No request was lost or handled twice. One seed had 60,000 terminals and 296,627 payments, with no wrong answer and no mark, and failed only for one wait of 3.0 s. Two of the other ten were clean.
Five had ages that were too low ([KB9](KB9-age-errs-both-ways.md)), three had waits of over 3 s with no fault on, and one had eleven deadlines over 6 s late. Those ten marked 3,044 deadlines and 235 inputs with `may_overtake`, and 22,161 inputs with `overtaken`.

**Test.** `test_it_goes_on_waiting_while_its_worker_has_yet_to_join_a_new_table` failed without the fix, for handlers and for steps. `table_loss_in_stall_hides_a_payment.py` had 74 unmarked overtakings without it and none with it.
The load now records marks, and fails for an overtaking that has none.

**Cost.** A new connection that already waits goes on waiting until its worker has joined the new table.
