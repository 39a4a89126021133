# BP10. After one stall, an upstream with large periodic writes makes every timer 30 s late from then on

Status: fixed

**Found by** an independent test of the order of events and of the wait for a peer's backlog, by a model that had not written them.

**Kind and promise.** A long wait after one ordinary fault, which is new since 0.5.0. The manual allows 30 s only for a peer "that never pauses", and for input that the stall has kept back. BJ2 is marked as fixed.

**How it showed.** An upstream with BBR writes 50 kB every 0.3 s, and is idle in between. The switch is killed for 0.5 s. A terminal's timer of 1 s then fired after 29 s, marked (3 of 3). It did so too with a write every 0.5 s (one run). With CUBIC and 100 kB it showed in one of two runs, where three timers in a row took 29, 30 and 31 s, so the state does not pass. A freeze of 0.6 s also brought it on.

**Control.** Without the fault, with a write every second, or with release 0.5.0, the timer takes 1.0 s.

**Cause.** Silence counted only 0.4 s after a long backlog's last input. And a capture showed a second cause: after the crash the peer echoed only our ACK itself, never a later copy, and that was taken as no proof.

**Fix.** The 0.4 s [is gone](CH2-long-turn-ends-a-backlog.md). An echo of the ACK itself is proof, unless an earlier segment had the same TSval.

**Test.** `Backlogs.ALongOneThatStopsAtAShortSegmentEndsAtOnce` and `Backlogs.SoIsAnEchoOfThatAckIfNoEarlierSegmentHadItsTsval`. The finder's script is `feed_stops_timers_after_a_crash.py`, and with `TIMERS=3 CC=cubic SIZE=100000`.
