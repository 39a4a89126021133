# BA2. A paced recovery loses Linux terminals whose retransmission timer is capped

Status: fixed

**Found by** an independent test of the core, by a model that had not written it.

**How it showed.** 300 terminals have `net.ipv4.tcp_rto_max_ms=1000` (Linux 6.15 and later). Each asks for 8 kB in an outage of 10 s. The link has 8 Mbit/s and 60 ms, and drops nothing.

107 to 132 of 300 timed out, in 4 of 4 runs.

None was lost with 30 terminals on a tenth of the link, which is not paced. Nor was any with a frozen plain gateway, with the stock cap, or with small replies on an unlimited link.

**Cause.** `can_spare_answer` (`src/protocol/stand_in.hpp`) leaves Linux's retries unanswered for up to 3 s, because Linux "counts no retries there". But behind a zero window Linux gives up once it has had no acceptable ACK for twice its cap (`tcp_rtx_probe0_timed_out`, from memory).
In the capture two retries in a row get only the pacer's probes, and the terminal is gone at the third. A load run with kills and freezes lost 6 of 599 such terminals, and the three that were traced had unanswered retries too.
CW1 names this function too, but needs loss, uploads and `tcp_retries2=5`. Answering every retry should cure this too, but that was not tried.

**Fix.** `can_spare_answer` is gone, so the filter answers every retry whatever the meter says.

**Tests.** `Queue.AnyPeerMayHaveLostEveryAnswerAndGetsThemAll`, which now covers Linux. [`core/paced_recovery_loses_quick_retriers.py`](../../tests/finds/core/paced_recovery_loses_quick_retriers.py) is the finder's script.

**Cost.** Each retry in a paced recovery takes one small packet on the link.
