# Marks that come from this host's history

## Problem
An event that may have passed earlier input has `may_overtake`, and that input has `overtaken`. In 0.6.0 both rested on [the filter's judgement](peers-backlog.md) of whether a peer's send buffer had run dry. On a link that is never idle, TCP offers no proof of that, so the filter went by segment sizes and flights.
Each new kind of sender then beat it. Such inferences made 54 bugs, and 38 of the 199 that were found while 0.6.0 was being fixed. Seven were still open with "no mark", and [BW1](bugs/BW1-repeated-syn-ack-hides-a-payment.md), which was called fixed, let 10 reversals pass unmarked in 1 of 13 runs.

## Options
Each was built on 0.6.0 and run on 50 cases of `tests/finds`, on a machine whose load was 60 to 125. A figure is of one run unless it says otherwise. [The experiment](experiments/stopped-clock/README.md) has the losing patches and every run.

| Rule | Lines | Cases failed | Gains | Losses |
|---|---|---|---|---|
| 0.6.0 | | 5 | | BJ6 declines about 1,650 of 2,000 approvals (3 runs). |
| Stop the clock, and send no probes | −327 | 10 | BJ6 declines none, and BP6 is in order. The filter has 8% fewer instructions. | 44 of 150 reversals go first, marked (BP9). An address waits 35 s (BJ3). AD7 and BW1 each failed 1 of 2 runs. |
| Stop the clock, and keep the probes | −144 | 7 | The same two cures (3 runs) | 2 or 3 of 150 reversals go first, marked (3 runs). Rows are 9 s late after an outage of 3 s, and timers beside a busy link 1 s late. |
| Mark whatever a hint ends | −1 | 10 | None was seen. | BP4 and BW1 still pass unmarked. Three cases fail for needless marks. |
| **Keep the waits, and mark everything for 30 s after a hold-up** | +19 | 8 | BV3, BP4 and BX4 were marked. No wait changes, and no mark is removed. | Three cases fail only for needless marks. One load marked 27,177 inputs, against none. BJ4 was too slow in 1 of 4 runs, and in none of 4 without it. |

The hope had been that a stopped clock could replace the guess altogether. It gives up order that is right today, so the guess stays, and decides only how long to wait.

## The rule
A *hold-up* is a restart, a stall or a change of the table. All input and every deadline from before `doubt_seconds` after the service's last hold-up is marked. So is all unprotected input. No behaviour of a peer enters that rule.

One number in the file of version records has the second of the last hold-up, so a worker learns of another's, and of the daemon's, with no call.

| Who raises it | When |
|---|---|
| The engine | From a restart until every stored session has been tried, and in each turn of a sync that has taken over 0.25 s |
| The shard | In a turn that is over 0.25 s late |
| A Stream | Before a row's splice, and when it confirms input that came over 0.25 s ago |
| The daemon | Before and after a table takes another's place |

Each does so before it sends the ACK that could end a peer's backlog. An event is judged by its own time, and not by when it is handled, so a queue of slow steps does not outlast its marks.

## Wrong guesses
- The first form asked the filter in each turn whether the table had changed, and each worker knew only its own stalls. But the reversal usually comes to another worker than the one that held its payment up.
- It also took only a store with sessions to have restarted. Terminals that dial in the outage are held up too.
- The engine's own test for a late turn was used at first. The simulation's seed 112 then had a needless mark with no fault, because the engine can expect an earlier turn than its loop has any reason to take. The shard knows when it meant to wake.
- The time was to be a constant. But many tests and checkers excuse an overtaking that is marked, and most of them run just after a fault, so all would have become weaker without failing. It is now a setting of the service, and those tests set it to zero. A host with slow links can also raise it.

## Time-outs whose clock stops
A mark cures no wrong order. What the stopped clock did for BJ6 is therefore offered for single rows, as `put_time_out()`. Each outage or stall of the store moves such a row's due time by its length, so the peer has the whole delay to deliver its answer, however it writes.
It is not the default, because a payment that really has no answer is then declined later by the length of the outage, when its terminal may have given up.

BJ6's issuer writes each answer apart over 600 kbit/s, the time-out is 5 s, and the outage 6 s. These are the declined payments in each run:

| Open payments | `put()` | `put_time_out()` | With no crash |
|---|---|---|---|
| 1,500 | 1,127, 1,149 and 1,157 | 0, 0 and 0 | 0 |
| 2,000 | 1,650, 1,651 and 1,654 | 186, 341 and 368 | 359 and 369 |

None had been expected with 2,000, as under the two losing rules. But that link needs more than the time-out for so many answers, and those rules gave it 3 s more.

The new due time is saved with the next batch. A second crash before that loses the move, and a kill in a stall loses the stall's. Another worker's outage does not stop the clock. The row still waits for that worker, and is marked.

## How it is tested
`engine-simulation --senders --doubt` requires both marks within the time, none without cause after it, and the same order as without them. Four planted bugs show that it notices a restart or a stall that is forgotten, marks that never end, and a missing wait.
`tests/order/test_doubt.py` has each hold-up on the real kernel, for handlers, steps and Streams.

## What is left
- A backlog that takes longer than `doubt_seconds` to arrive has only the filter's marks after that.
- An idle worker sleeps for 0.25 s, so a freeze of under 0.5 s can go unnoticed. A handler's pause and a full window are no hold-ups, since they are part of ordinary flow control. A Stream cannot tell them from a stall, and counts them.
- An unprotected reversal is marked, but the protected payment that it passes is not ([BX5](bugs/BX5-unprotected-redial-overtakes.md)).
- A daemon of 0.6.0 does not note its changes of the table.
- No host can see a payment that the path has lost ([CF2](bugs/CF2-lost-segment-lets-a-reversal-pass.md)). So the manual now leads with the one safe rule, which is to keep every reversal that finds no payment.
