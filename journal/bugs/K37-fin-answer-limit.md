# K37. A peer with three retries gives up on its FIN

Status: fixed

**Found by** the simulation.

**How it showed.** The path lost two answers to a FIN, and delayed a copy of it. That copy used up the limit of one answer in 250 ms, so the last retry got none.

**Cause.** The limit, which keeps us from an endless exchange with stacks that repeat their FIN at every ACK, allowed no burst.

**Fix.** After a pause, four FINs are answered at once. The rate is unchanged. That also replaces the special case for a first zero window.

**A wrong first try** saved up the spare answers by dating the last one back. The shrunk scenario went only from 6 failures in 100,000 seeds to 1 or 2, and I blamed a second delayed copy. The trace
showed a delayed ACK, whose challenge ACK shares the field and had wiped the savings out. Spare answers are now borrowed from the future, and none of 400,000 seeds fails.

**Tests.** `Crash.ARepeatedFinIsAnsweredOnlyAFewTimesAtOnce` and `Coincidence.AFinIsAnsweredHoweverSoonAfterAZeroWindow`, which asserted the old limit and now assert the new one.

**Cost.** Three more packets to such a stack.
