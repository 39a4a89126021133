# BP9. Answers to old probes still end a backlog behind a queue of over a second

Status: fixed

**Found by** an independent test of the order of events and of the wait for a peer's backlog, by a model that had not written them.

**Kind and promise.** Wrong order with no mark, after one crash. Rule 3 of the server layer (P-order-1). BJ5 is marked as fixed. Its account admits this as a cost, but the manual and the README do not.

**How it showed.** 150 Linux terminals with timestamps share 2 Mbit/s with a deep queue, which their backlogs fill to 2 s. Each sends 8 kB and a payment in an outage, dials again and reverses. Between 2 and 75 reversals ran first, and neither side had a mark (4 of 4).

**Control.** Over 10 Mbit/s, none did.

**Cause.** After a second, an answer to a probe counted even if its echo was older than our latest ACK.

**Fix.** Such an answer never counts. A first version counted none without a later echo. But after a zero window our empty segments can lie past the end of the output, where Linux takes no TSval from them, so some backlogs never ended. A peer without timestamps still gets the second.

**Test.** `Backlogs.AnAnswerWithAnOlderEchoShowsNothingHoweverLateItComes`. The finder's script is `stale_answers_end_a_backlog.py`.
