# K63. The long checks do not pass

Status: open

**Found by** a reading of the project's journal, documents and tests, by a model that had not written them.

At 0.3.0 the simulation failed about one fresh schedule in ten million, and no whole run of the audit was clean. One of the simulation's causes, [K37](K37-fin-answer-limit.md), is fixed. With a stricter check of the pace it then failed about four in a
million, by [N2](N2-probe-data-waits-for-the-timer.md), which is fixed too.

Three runs of 20 million fresh schedules have been made since, with `--expect K41,K44,K45`. The first had four failures, whose causes are fixed. The second, at 4798ddb from seed 30202725337661440, had three,
which are N54 and N55. It also counted K44 13,316 times, K45 151 times and K41 once. The third, at 70332a1 from seed 10683099151073280, had five, and counted K44 13,366 times, K45 165 times and K41 three times.
In all five the peer gave up. We replayed the first of each kind, and both also fail at 82d184c. In seed 10683099167929251 the answer to one keep-alive went with the table and the path lost the next two, much as in N54.
In seed 10683099170869212 a peer with three retries used its last ones during two reboots in a row. No run had an early ACK or a wrong byte.

**The audit** has since been run with seed 730417 at 563a749, five trials at a time, at a load of 40 to 100. Its two trials in guests were left out. No trial had a wrong byte, an early ACK, a lost record or a payment
made twice. By the rules of 0.3.0, 41 of 42 were clean, and the other found [N11](N11-old-record-delays-a-reset.md). By the present rules 29 are clean, because 13 have [long waits](K65-checkers-accept-long-stalls.md).

Six trials were run again with seed 208841 after further fixes: `table`, `stale-switch`, `back-end`, `restless`, `records` and `dialers`. Three were clean. The others had eight long waits, seven of them of corked terminals, and no other finding.

The whole audit was last run with the fresh seed 298511 at cca8890, after which only the Netty channel changed. Its two trials in guests could not start, since their kernels had not been fetched. Of the other 42, 25 were clean.
No trial had a wrong byte, an early ACK, a lost record or a payment made twice. Fourteen had long waits, 48 in all and up to 70 s among those printed, many of them of corked terminals. In `patient`, one corked terminal waited 88 s and had not
finished when the trial ended, which fits [K34](K34-corked-peer-waits.md). Three trials had [N110](N110-new-connections-reset-after-the-hold.md).

**Test.** The audit and the simulation are themselves the tests. Each bug that they still find has its own account.

At 1675cdca, with the fresh seed 583330, five of 47 trials were clean. [CF3](CF3-first-requests-wait-at-a-shared-address.md) has that run.
