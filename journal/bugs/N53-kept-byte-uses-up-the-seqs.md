# N53. After a table loss, a repeated last byte uses up the SEQs

Status: fixed

**Found by** the simulation, once in 20 million schedules.

**How it showed.** A strict peer with three retries gave up after a second table loss.

**Cause.** It had repeated the byte whose ACK [waits for lwIP's sake](K21-lwip-aborts-after-table-loss.md). The filter took that for a probe of an open window, which shows
that a peer ignores our SEQ, and jumped to the edge of the peer's window. The next table had no new SEQ for its zero window.

**Fix.** A byte that ends that wait is no such probe.

**Test.** `simulation.kept_byte_taken_for_a_probe`, which failed 27 times in 50,000 seeds without the fix.

**Cost.** None.
