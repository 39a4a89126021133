# The order of events and the newest fixes, at 253af765

This is an independent test of the server layer, the order of events and the filter, by a model that had not written them. The machine was shared, with a load of 20 to 67 on 32 cores, and the test had four of those.
No acknowledged request was lost or took effect twice, and no stream had a wrong byte. But time-outs and reversals can still overtake with no mark in several ways, and five things are worse than in 0.5.0.

## Finds

Each has an account, and a script whose control passes. BP1, BP4 and BP5 matter most among the wrong answers. BP10 to BP13 and BP15 are new or worse since 0.5.0.
The causes come from reading and from captures. None was confirmed by a patch.

| Name | What happens |
|---|---|
| BP1 | After a crash, a row that gives up on a terminal's backlog has no mark |
| BP2 | A row that falls due after a terminal's 5 s have run out neither waits nor is marked |
| BP3 | An answer that a marked row has passed in a terminal's buffer lacks `overtaken()` |
| BP4 | In a paced recovery, a reversal overtakes with no mark a payment behind the pacer's limited window |
| BP5 | A due row overtakes a paused issuer's answer with no mark if the handler pauses it a second time |
| BP6 | A Linux upstream that also writes to another socket has its backlog ended early |
| BP7 | Payments that are passed over in a crowd of more than 32 lack `overtaken()` |
| BP8 | A payment behind more than 2 MiB in its terminal's buffer is overtaken with no mark |
| BP9 | Answers to old probes still end a backlog behind a queue of over a second |
| BP10 | After one stall, an upstream with large periodic writes makes every timer 30 s late from then on |
| BP11 | The probes for a backlog make a sender on a clean, long path crawl |
| BP12 | One terminal's steady upload makes all due rows of a program on steps up to 15 s late |
| BP13 | A terminal that reads slowly but steadily still loses its reply after a handler's `close()` |
| BP14 | After a resize, an idle terminal's dropped payment is overtaken with no mark if its time-out is 3 s |
| BP15 | Terminals that give up and dial again slow everybody's paced recovery |

## The random load

The ledger load ran on 25 fresh seeds, with 348 faults, 681,181 sessions, 3,717,013 requests and 2,328,367 payments. Four runs had no breach, and 21 exited with 1.
The copy in `ledger/` differs from the original in four ways. It records both marks, and counts a marked overtaking as a note. It counts an unmarked overtaking of a payment that is still in its terminal as a breach, unless the link was losing packets.
It takes `--order-limit`. And it makes the first start without `--standby`, since a new store is now refused as a standby. Before that change, one of the two programs of seed 771003 never served.

The first twelve seeds drew their own set-up. Of the others, "BBR", "pipelined" and "limit" had no faults of the link or the issuer, and "limit" had an `order_limit` of 300 ms. "Lossy" had 1,000 terminals, many transfers and 2% loss. "Dense" had only 1.5 s between episodes, and one run had 20,000 terminals.

| Seed | Set-up | Faults | Deadlines with `may_overtake` | Inputs with `may_overtake` | Inputs with `overtaken` | Breaches |
|---|---|---|---|---|---|---|
| 771001 | handlers | 9 | 401 | 0 | 10 | 175 late deadlines |
| 771002 | handlers | 12 | 0 | 64 | 3 | 1 unmarked overtaking; 1 wait |
| 771003 | steps | 17 | 0 | 8 | 0 | 1 unmarked overtaking; 24 waits |
| 771004 | steps | 9 | 749 | 0 | 1,954 | 223 low ages; 85 waits |
| 771005 | handlers | 11 | 255 | 94 | 290 | 257 waits |
| 771006 | handlers | 12 | 252 | 140 | 112 | 5 unmarked overtakings; 229 late deadlines; 223 waits |
| 771007 | steps | 15 | 153 | 0 | 1,652 | 1 low age; 5 waits |
| 771008 | steps | 13 | 0 | 5 | 0 | 11 waits |
| 771009 | handlers | 16 | 41 | 2 | 1,799 | 4 log lines of undelivered rows; 1 unmarked overtaking; 2 files with dead data; 2 waits |
| 771010 | handlers | 15 | 234 | 269 | 1,579 | 2 unmarked overtakings |
| 771011 | handlers | 17 | 0 | 72 | 2 | 1,080 log lines of undelivered rows; 1 file with dead data |
| 771012 | steps | 13 | 250 | 163 | 186 | 2 unmarked overtakings |
| 771013 | steps, BBR | 14 | 83 | 158 | 357 | 82 late deadlines; 40 waits |
| 771014 | steps, pipelined | 11 | 0 | 0 | 0 | 18 waits |
| 771015 | steps, BBR | 10 | 5 | 5 | 105 | 11 waits |
| 771016 | steps, pipelined | 16 | 1 | 0 | 105 | 47 waits |
| 771017 | steps, BBR | 16 | 85 | 0 | 194 | None |
| 771018 | steps, pipelined | 10 | 718 | 126 | 275 | 3 unmarked overtakings; 171 late deadlines |
| 771019 | steps, limit | 16 | 2,249 | 12,673 | 27,476 | None |
| 771020 | handlers, lossy | 14 | 32 | 0 | 158 | 2 shifted ACKs; 1 unmarked overtaking |
| 771021 | handlers, limit | 12 | 10,274 | 9,721 | 47,616 | None |
| 771022 | handlers, lossy | 15 | 218 | 0 | 424 | None |
| 771023 | handlers, 20,000 | 11 | 0 | 0 | 0 | 15 log lines of undelivered rows; 1 file with dead data |
| 771024 | steps, dense | 22 | 397 | 114 | 10,086 | 2 unmarked overtakings; 94 low ages; 139 waits |
| 771025 | handlers, dense | 22 | 706 | 307 | 5,304 | 4 unmarked overtakings; 409 low ages |

Without a limit, 4,580 deadlines and 1,527 inputs had `may_overtake`, and 24,595 inputs had `overtaken`. The checker saw only five marked events in those runs that had really gone ahead of what it judges. It excuses time-outs around faults of the issuer's link.

- **Unmarked overtakings.** Those of 771010, 771018, 771024 and 771025 are BP4, by one capture each. That of 771020 is BP14. That of 771002 was a segment that the link had lost. Those of 771003, 771006, 771009 and 771012 came during or just after a cut of the link, and were not traced.
  Runs with a lossy link also had notes of unmarked reversals ahead of payments that the path had lost or delayed. The journal admits that, but the manual does not.
- **Waits and late deadlines.** The waits are those of over 3 s after a fault had ended, and the deadlines were over 6 s late. Those waits that were examined were BP11, or the pacer as in BP15. The late deadlines were not traced. In 771001 a paced recovery lasted 17 s on a link with no limit.
- **Low ages.** Those that were looked at followed a table loss or a resize together with a freeze, or an upgrade. The filter had probably dropped that input, and the age counts from its retransmission.
- **Undelivered rows and dead data.** These came only in runs in which the issuer reset a handler's link. The rows are the cure of KB2, which the checker does not know, and the dead data is probably those rows.
- **Shifted ACKs.** These are BO1, and both captures show its trigger. A SYN came during or just after a table loss, and our SYN-ACK was lost. One second later, where its repeat was due, a bare ACK left that was 2^30 behind. Both terminals connected all the same.

The original load also ran in 18 short runs that compared recoveries for BP15.

## What held

- Nothing was acknowledged, answered or debited before the working copies had it. No record was lost, damaged or out of order, and no payment had two outcomes.
- With a limit of 300 ms, over 16,000 real overtakings were judged, and both sides of every one were marked.
- An upstream's backlog came before the time-out in the survey's runs with BBR, Nagle's rule, no timestamps, 15% loss, small segments, mixed sizes, a freeze and a table loss. Only BP6 broke it.
- A payment or an upstream's answer that was sent after a table loss under a frozen gateway kept its place (3 runs).
- The scripts of BJ8 and BJ9 both held once, so BJ9's cure has now been seen to work.
- No terminal hung or was timed out by our own socket in the lossy runs, which is all that was tried against BL3.

## Not tested, and leads

- BJ1, BJ7, BL1, BL2, BL4, BL5, BN3 and BN6 were only read. So were the fixes of BJ3, BJ4, BN1, BN2 and BN4, beyond what the load covers. Nothing was run on Streams or TLS.
- By reading, a waiter that is stuck at the front keeps `moved_at_` old. A crowd of another address that is moving would then be sent ahead, marked, in a nearly full worker.
- BP4 should also let a session's own timer overtake its answer, and BP10 should also hold back the new connections of a terminal's address.
- By reading, a terminal that the filter had given up before a roll call began marks no row, because `was_awaited` is false.
- In 771012, two payments that a marked reversal had passed lacked `overtaken()`. That may be BP7.
