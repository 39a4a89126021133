# K63. The long checks do not pass

Status: open

**Found by** a reading of the project's journal, documents and tests, by a model that had not written them.

At 0.3.0 the simulation failed about one fresh schedule in ten million, and no whole run of the audit was clean. One of the simulation's causes, [K37](K37-fin-answer-limit.md), is fixed. With its stricter check of the pace it now fails about four in a
million, by [N2](N2-probe-data-waits-for-the-timer.md). No run of 20 million fresh schedules has been made since.

**The audit** has since been run with seed 730417 at 563a749, five trials at a time, at a load of 40 to 100. Its two trials in guests were left out. No trial had a wrong byte, an early ACK, a lost record or a payment
made twice. By the rules of 0.3.0, 41 of 42 were clean, and the other found [N11](N11-old-record-delays-a-reset.md). By the present rules 29 are clean, because 13 have [long waits](K65-checkers-accept-long-stalls.md).

Six trials were run again with seed 208841 after further fixes: `table`, `stale-switch`, `back-end`, `restless`, `records` and `dialers`. Three were clean. The others had eight long waits, seven of them of corked terminals, and no other finding.
