# An independent test of the latest changes to the engine, order and the pacer

This was a test of the changes after 253af765 to the engine, the drain, the order of events, the wait for a peer's backlog, the pacer and the filter, by a model that had not written them.
It lasted half an hour and followed the code from c4a47038 to 3b1857da. Each find was shown with the product's own programs and stock Linux peers, and most were compared with 253af765. Up to 14 cases shared four cores.

## Finds

| Find | What happens | Came with a fix | Last run |
|---|---|---|---|
| BT1 | A table loss acknowledges input that a close has refused, and no row keeps it. | BN6 | Held at 81c7eea2 |
| BT2 | One byte behind a close lets an outage of 7 s destroy the reply. | BN6 | Held at 81c7eea2 |
| BT3 | An absent terminal's timer runs once, or never after a table loss. | No | Held at 81c7eea2 |
| BT4 | The payment that such a timer has passed lacks `overtaken()`. | V22 | Held at 81c7eea2 |
| BT5 | A drain closes a terminal just before its first answer. | No | Held at 81c7eea2 |
| BT6 | A resize or an upgrade lets a reversal pass a new connection's payment, unmarked. | No | Held at 3b1857da |
| BT7 | A daemon that dies just after a reboot forgets that debts were lost. | No | Held at 3b1857da |
| BT8 | One unrelated download makes a paced recovery four times as long. | BL5 | Held at a5a0b452 |
| BT9 | After a resize, a steady upstream stops every deadline for up to 30 s. | 95e69ba2 | Broken at 3b1857da |
| BT10 | A backlog that ends with a full segment has its address marked for good. | 95e69ba2 | Broken at 3b1857da |

Each result in the last column is one run, or two for BT6 and BT7. The bugs' own files have the counts and controls.

## The random load

An earlier test's load and checker ran 14 times, with 1,500 to 2,000 terminals and about 45 s of faults in each run. The checker reported no lost or damaged data and no early acknowledgment.

| Seed | Build | Breaches |
|---|---|---|
| 881001 | c4a47038 | One unmarked overtaking at an upgrade of the daemon, which led to BT6 |
| 881002, 881003 | c4a47038 | None |
| 881004, 881005 | 43e6c2a5, with only upgrades of the daemon | One overtaking like BT6, and none |
| 881006, 881008 | 2fd70371 | None |
| 881007 | 2fd70371 | 37 log lines, of which the one that was read names an undelivered row. The issuer had reset its link, and the checker does not know that such rows are intended. |
| 881009, twice | 81c7eea2 | Two unmarked overtakings and one low age after a resize, and then none |
| 881010, twice | 81c7eea2 | 12 deadlines that were about 10 s late and three waits of over 3 s, and then four unmarked overtakings |
| 881010 | 253af765 | One unmarked overtaking |
| 881011 | a5a0b452 | None |

The overtakings of 881009 and 881010 were of payments that were still in their terminals. That of 881009 followed a fault of the route. They were not traced, and neither were the late deadlines, which followed a freeze of 5 s.

## What held

- A stored payment and its reversals kept their order or were both marked in 19 sequences of reboots, table losses, restarts of the daemon and absent stores. The exceptions were BT7, and a deleted `state_dir`, which the journal admits. After a plain reboot the marks ended within 6 s.
- An upstream that was closed and silent was dialled again after 30 to 32 s, also across a crash or a table loss, and its output was listed. A slow one was left alone for the 50 s that were watched.
- Since 95e69ba2, no row passed a timely answer in three resizes or three table losses, with 2,000 terminals. At 253af765, 25 and 29 did.
- The scripts of BP2, BP4, BP5, BP8, BP10 and BP14 held once each at 2fd70371. That of BP6 still broke (2 of 2), and so did that of BP12, with rows up to 6.8 s late (one run on busy cores).
- On links with no other traffic, the slow start of reopenings added at most 0.7 s to the median, with round trips of 20 to 600 ms, up to 15% loss, up to 95% of the terminals gone, and up to 6,000 terminals.
- After the fix of BT8, the script of BL5 lost no terminal in three runs. Behind a queue of 300 ms, the median was then 4.3 s with CUBIC and 1.5 s with BBR (one run each).
- Downloads with 2 to 5% loss or with reordering took about as long as before the fix of CO10, or less (four pairs of runs).

## Not tested, and leads

- The fixes of BJ1, K42 and the second table loss behind a NAT were only read. Those of TL5 and G3 were not tested, and nothing was run on Streams or TLS.
- A drain now never closes a terminal that has had one late answer and then sends requests in two messages, or confirms each payment. 253af765 closed both at once. KB6's account admits that cost.
- A drain closed a terminal with two answers outstanding after 28 s, because it polled with one identical request that another thread answered. Such a request passes for a heartbeat.
- A drain that follows a restart closes no idle terminal for 30 s, as before.
- A closed upstream that has no route after a crash stayed held for the 50 s that were watched.
- The rig's reboot does not reset the monotonic clock, so the dates of lost debts were not tried against a real reboot.
