# CH2. A time-out overtakes an upstream's backlog while the server is busy with it

Status: partly fixed

**Found by** an independent test of why tests fail by chance, by a model that had not written the code.

**How it shows.** After a crash, 2,000 messages took 2 ms each, and a timer fired ahead of the answer that followed them.

**Cause.** A backlog was taken to be over 0.25 s after its last large read, even if the server itself had spent that time.

**Fix.** [The filter learns from the peer](../peers-backlog.md) when its backlog has arrived. A first cure prolonged the estimate at each absence, which caused [BF4](BF4-slow-callbacks-stop-all-time-outs.md).

A backlog that does not fit in the peer's send buffer blocks its writer, and TCP then shows an empty buffer until that writer wakes. A second cure waited a guessed 0.4 s for that, which a starved writer outlasted, and which caused [BP10](BP10-feed-makes-every-timer-late.md).
Linux blocks a writer only when its last packet buffer is full. So a backlog of over 16 KiB that stops at a full segment is now waited for as a silent peer is, and then marked.
A short last segment proves nothing, since a window's edge or `MSG_EOR` can cause it. After such a backlog of an upstream, deadlines do not wait, and are marked until it sends again.

**Test.** `test_a_row_is_marked_if_it_passes_a_writer_that_we_have_blocked` in `tests/order/test_backlogs.py` and `Backlogs.OneThatStopsAtAFullSegmentIsUnheardUntilItsWriterGoesOn` failed without that.
`test_a_row_waits_for_an_answer_behind_a_late_ack` and `LateInput.*` test the rest. `test_so_does_one_that_has_blocked_its_writer` asks for the order and not for a mark, so a starved core can still fail it.

**Cost.** [The account of the rule](../peers-backlog.md) has its cost, its limits and the attempts that were dropped.
