# The bounds on waits, the lapsed debts and a marked ledger

This was an independent test of the bounds on waits, by a model that had not written them. It ran on 598ec2a9 and then on b67f73d5. All six finds show on the latter.
The fixes of BJ2 to BJ6, BJ8, BJ9 and BK4 had not been merged, so they were not tested.

## Finds

| ID | What happens | Script |
|---|---|---|
| BN1 | In a worker that is seven eighths full, a single waiting reversal goes ahead after 5 s, marked, with no limit set. | `stale_waiters_end_a_wait.py` |
| BN2 | An occasional callback of 2.1 s lets one terminal's waiting input stop all time-outs again. | `slow_callback_renews_the_wait.py` |
| BN3 | After a table loss, a reversal passes the payment of an absent store after one hold time, and neither is marked. | `table_loss_unmarks_a_lapsed_debt.py` |
| BN4 | Waiting redials still fill a worker if other terminals have dialled between them. | `mixed_redials_fill_the_worker.py` |
| BN5 | Input of 20 kB after a handler's `close()` cuts a reply that the terminal is reading. | `close_cuts_a_long_reply.py` |
| BN6 | About 1,150 closes that each leave 16 kB make a handler refuse their address. | The same, with `NAT=1` |

BN5 and BN6 are harms that a fix brought on purpose, and release 0.5.0 has neither.

## The load

The earlier ledger was extended to record both marks (`ledger/`). Eleven runs on fresh seeds each had 700 terminals, two to four workers, and 45 s of kills, resizes, table losses and kills of the daemon. Six ran on steps and five on handlers.

| | No `order_limit` | A limit of 300 or 500 ms |
|---|---|---|
| Runs, and faults | 8, and 95 | 3, and 43 |
| Requests handled | 181,223 | 69,521 |
| Payments | 103,909 | 39,650 |
| Wrong, lost or repeated answers or payments | 0 | 0 |
| Redials past waiting input | 1,657 | 1,949 |
| Those that overtook it | 0 | 411, all with both marks |
| Requests with `may_overtake` | 0 | 2,243 |
| Requests with `overtaken` | 1 | 11,809 |
| The issuer's answers with `overtaken` | 0 of 112,363 | 2,231 of 43,205 |
| Deadlines with `may_overtake` | 0 of 6,716 | 295 of 2,637 |

The checker failed five of the runs, for three reasons that were not taken as finds.

- In 37 requests the age was about a second too low, around resizes. In the one trace that was read, the host had dropped the first transmission.
- Four replies took 3.0 to 4.6 s outside a fault, on an overloaded machine. The one that was traced was an upload that kept moving.
- In one run on steps with a limit (seed 920003), 49 due rows ran ahead of a confirmation that its terminal had written in time. Thirteen had both marks. In the other 36 only the confirmation was marked. In the cases that were read it reached the host after the deadline, and the manual promises that wait only for an upstream or a session's own timer.

There were also 108 resets of connections that had not been taken when the table was lost (K41). Four times the issuer got a reversal before its debit, although the two had been handled in order.

## What held

- Eighteen of twenty first variants of BK7 kept the order or had both marks. They included a FIN, a RST, a redial from the same port, an operator's reset, a resize, a dead daemon and a kill of the second process. The other two are BN3.
- Without slow callbacks, input behind a reply or a pause made only the first timer late.
- A Stream's deadly message ended the process 12 to 16 times. Once its terminal had reset, the deaths stopped, the message was in `undelivered()`, and another terminal was still served.
- Ten earlier scripts held, among them those of LG1, LG2 and CL3.

## Leads

- The reset of a Stream after 15 minutes was only read. A conviction is cleared only by a confirmed save that consumes input, so one whose successful save was never confirmed may last, and a single later death would then reset the session.
- By reading, restarts or stalls of the disk renew a wait as the slow callback of BN2 does.
- An issuer that answers in an outage and then cannot be reached should stop every time-out, as BK1 did for terminals.
- EN13 was not run again with its store's worker alive.

## The load's failures, looked at again

The record of seed 920003 was not kept, and a new run of that seed had no early row. So those 36 rows were not traced one by one. Two causes of such rows were found, and both are fixed.
A row asked no terminal after a resize, which `test_a_row_waits_for_a_terminals_answer_that_a_move_may_have_dropped` showed. And a row that gave a terminal up had no mark ([BP1](../bugs/BP1-crash-loses-a-rows-mark.md), [BP2](../bugs/BP2-later-row-passes-unmarked.md)).
With those fixes the seed had no breach, and 333 of its 927 deadlines were marked, against 117 of 871 before. Ages that are a second too low across a table loss remain (KB9), and so do uploads that wait for 4 s.
