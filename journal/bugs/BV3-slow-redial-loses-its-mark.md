# BV3. A redial that is slow to speak passes a silent terminal with no mark

Status: partly fixed

**Found by** reading, in the search for other forms of [BV2](BV2-table-loss-in-a-stall-hides-a-payment.md), and then by a test.

**How it shows.** A terminal may have a payment that we have kept back, and answers no probe, so new connections from its address go ahead with `may_overtake`. One that waited 4 s between dialling and reversing had no mark. One that had the mark had lost it 12 s later, although the payment had still not come.

**Cause.** A connection that opened before the daemon's mark of handled input needs no survey. That mark moves past a backlog which is no longer waited for.

**Fix.** Such a backlog now counts in the word that already keeps the surveys going for a store that has been away too long.

**What is left.** A table loss forgets which terminals were silent. A connection that had opened before it can then lose its mark.
It also forgets the backlog that a move began. Such a terminal is adopted at rest, is not probed, and gets 3 s to send again, with no mark afterwards. Probing it would let a forgetful NAT reset idle terminals ([BJ8](BJ8-resize-after-a-loss-probes-idle-terminals.md)). Both take a path that loses the payment as well as the table loss, and no cure has been tried.

**Test.** `test_a_redial_that_is_slow_to_speak_is_marked_for_a_silent_terminal` failed without the fix. `table_loss_forgets_a_silent_terminal.py` shows what is left, and is expected to fail.

**Cost.** While any terminal of the service is silent in this way, a connection that is slow to speak has a survey too, as one that speaks at once always has.
Every later connection of that terminal's address stays marked for as long as the terminal stays connected and silent, and keeps asking whether it still is. With 4,000 such Streams that asked `may_overtake()` for each message, throughput fell from 8,200 to 6,200 messages a second. With 6,000 idle sessions, a handler's load rose from 0.7% to 4% of a core (one run each). Keep-alives end such a terminal's session.

**Since 0.6.0,** the table loss itself brings [the marks that follow a hold-up](../marks-from-history.md). The redial then loses its mark only if its terminal is still silent after `doubt_seconds`. The script must hold with the default of that setting.
