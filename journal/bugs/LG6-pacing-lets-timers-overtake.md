# LG6. A paced recovery lets a timer overtake its terminal's answer

Status: fixed

**Found by** an independent test of payment switches under load, by a model that had not written the code.

**How it shows.** With 2,000 terminals behind 2 Mbit/s, up to 723 timers of 2 s expired although their terminals had confirmed at once.

**Cause.** A first reply leaves with a zero window, and only upstreams had a backlog.

**Fix.** A timer asks about its own session before it fires. [The filter learns from the peer](../peers-backlog.md) when its backlog has arrived.

**Test.** `test_a_timer_waits_for_its_terminals_answer_behind_a_late_ack` in `tests/order/test_backlogs.py`.

**Cost.** [The account of the rule](../peers-backlog.md) has its cost, its limits and the attempts that were dropped.
