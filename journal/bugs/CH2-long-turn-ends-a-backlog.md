# CH2. A time-out overtakes an upstream's backlog while the server is busy with it

Status: partly fixed

**Found by** an independent test of why tests fail by chance, by a model that had not written the code.

**How it shows.** After a crash, 2,000 messages took 2 ms each, and a timer fired ahead of the answer that followed them.

**Cause.** A backlog was taken to be over 0.25 s after its last large read, even if the server itself had spent that time.

**Fix.** [The filter learns from the peer](../peers-backlog.md) when its backlog has arrived. A first cure prolonged the estimate at each absence, which caused [BF4](BF4-slow-callbacks-stop-all-time-outs.md).

**What is left.** A backlog that does not fit in the peer's send buffer blocks its writer. If that writer then takes over 0.4 s to wake, its TCP shows an empty buffer, and the timer goes ahead with no mark.
`test_an_upstreams_long_backlog_comes_before_overdue_timers` failed so in 16 of 16 runs on a starved core. It now gives the issuer a buffer that holds all of its backlog. 
The old form is kept as `test_so_does_one_that_has_blocked_its_writer`, an expected failure. It failed 37 of 38 runs on a busy machine, so the gap was no rarity. Silence now ends a stall's backlog of over 16 KiB only 0.4 s after its last input,
and that form then failed 1 of 18 runs, a starved one. The 0.4 s is a guess, since TCP shows nothing of a blocked writer. `Backlogs.ALongOneOutlastsThePauseOfAWriterThatWasBlocked` tests it.

**Test.** `test_a_row_waits_for_an_answer_behind_a_late_ack` in `tests/order/test_backlogs.py`, and `LateInput.*`.

**Cost.** [The account of the rule](../peers-backlog.md) has its cost, its limits and the attempts that were dropped.
