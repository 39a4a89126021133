# BP11. The probes for a backlog make a sender on a clean, long path crawl

Status: fixed

**Found by** an independent test of the order of events and of the wait for a peer's backlog, by a model that had not written them.

**Kind and promise.** A slow transfer in plain use, which is new since 0.5.0 (P-wire-20). The time-outs that wait for that sender's input are what causes it.

**How it showed.** An upstream with CUBIC, 200 ms away, sends 4 MB over a link that loses nothing, while a terminal has a timer of 0.2 s running. It took 11 s, with 17 to 29 retransmissions (4 of 5 runs). It took 9.5 s over 140 ms and 12.4 s over 300 ms. In the random load with seed 771007, an upload over 80 ms stayed at about 45 kB/s for 6 s in this way.

**Control.** Without the timer, or with release 0.5.0, it takes 1.8 to 2.0 s, with no retransmission. It did not show with BBR, or over 80 and 100 ms, in one run each.

**Cause.** Each probe came with a copy of our ACK. Three of those reached a peer that had a new flight out, and it took them for a sign of loss.

**Fix.** Only the first two probes after an ACK have a copy, until a second has passed with no input.

**Test.** `Backlogs.ProbesBringTooFewCopiesOfOurAckToSignalALoss`. The finder's script is `probes_make_a_sender_crawl.py`.
