# N50. A strict peer ignores the answer that comes after a refill

Status: fixed

**Found by** the simulation, once a retry before the refill had to be answered.

**How it showed.** A peer with three retries sent one of them during a table loss, lost the answer to another on the path, and gave up.

**Cause.** The late answer carried its zero window at the end of the output. A strict peer takes a smaller window only from a new SEQ.

**Fix.** A second ACK follows, from the last SEQ of the lost table's band. It is left out once the peer's FIN is committed, since Watt-32 resets at such an ACK.

**A failed attempt.** That ACK first moved all later ones to the new band. If the stored output reached past the peer's window, they then used that window's
last SEQ, and two of 20 million schedules had none left at the next crash (`simulation.late_answer_leaves_the_seqs_alone`).

**Test.** `simulation.late_answer_needs_a_new_seq`, which failed 53 times in 50,000 seeds without the fix.

**Cost.** One more ACK for each such peer.
