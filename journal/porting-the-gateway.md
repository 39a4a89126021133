# Porting the gateway and the front onto 0.6.0

## Problem
[The gateway](one-gateway.md) and [the front](front.md) were built on [a branch of 0.5.0](experiments/front-and-speed/README.md). Release 0.6.0 then changed the rules of time-outs, marks, debts and the drain, and a merge does not carry a rule from one store to several.
[The gateway's entry](one-gateway.md#under-the-rules-of-060) has what each rule became. This one has what the port showed.

## What was run
All of it ran on overloaded cores. Four kinds of old assertion changed with the features: a length of three bytes is valid, Java's switch has one link, FIX sends two heartbeats, and C++ has `break_off`.

| Check | Result |
|---|---|
| About 2,300 tests of logic and on the kernel | All passed. |
| `gateway-simulation` | It passed 9,000 schedules, 3,000 more with an `order_limit`, and 300 under sanitizers. Seeds now give other schedules, so the branch's failure of seed 13570 is not explained. |
| `bench/switch`, with 60,000 terminals and an outage of 20 s | Four runs on three routes lost nothing, and every payment was right. |
| An independent rig, with three workers, table losses, reboots and restores | Nine runs of ten passed. One reversed three payments. |
| The same with deadly messages and freezes, once | Time-outs were 41 s late at the median, since one worker's trouble stops everyone's. |

The bad run looks like a bug that 0.6.0 has too. With no crash and no mark, a time-out overtook 5 of 32,453 timely answers of an issuer that uses Nagle's rule, by up to 65 ms, and none of 66,481 without that rule.

## Holes
A reading found these after all of the above had passed.

| Hole | Outcome |
|---|---|
| Admission did not know of gateways. | [GW1](bugs/GW1-admission-ignores-gateways.md) |
| A moved step that kept ending its process was never given up. | [GW2](bugs/GW2-moved-step-is-never-given-up.md) |
| The front gave up an issuer's message without marking the running deadlines. | [GW3](bugs/GW3-front-gives-up-an-answer-unmarked.md) |
| Sends to one link from two workers could change places. | [GW4](bugs/GW4-sends-to-a-link-change-places.md) |
| A message that moves twice escapes the watermarks. | [GW5](bugs/GW5-second-move-escapes-the-watermarks.md), fixed later |
| A late message that did not move lacked `overtaken`. | [GW6](bugs/GW6-late-message-that-stays-is-unmarked.md) |
| Nothing stopped 0.6.0 from serving a worker's store. | [GW7](bugs/GW7-old-release-serves-a-workers-store.md) |

[The gateway's entry](one-gateway.md#what-is-missing) lists those that are left.

## Why a switch resumes late
The limit is throughput, more than splicing. After 20 s, 43,500 terminals wait. A resume in 1.09 s needs 40,000 payments a second besides all splices, and the best peak was 55,000 with none.
These are single runs on crowded cores, so only the ratios count.

| Route | Resume on the branch, s | CPU seconds of a worker by p99.9 | Of worker 0 | Of which on the step's thread | Replies by then |
|---|---|---|---|---|---|
| Steps | 1.5 | 2.7 | 2.8 | 0.5 | 69,700 |
| The front | 4.1 | 5.2 | 6.6 | 1.5 | 69,500 |
| Netty | 6.4 | 8.6 | 9.3 | 4.0 | 79,400 |

- On every route, 37 to 45% of the replies before p99.9 were not the waiting terminals' first.
- On steps, all eight loops were equally busy. In one profile, calls to the filter took 31%, letters about 11%, the roll call 4% and debts 3%.
- Behind the front, worker 0 lent each answer to a process only to learn its home, and its loop shared one lock with its RESP thread.
- On Netty, a cold JVM built a pipeline for each waiting terminal. Its first reply came at 0.9 s, against 0.4 s.

## What closing the holes cost
`bench/switch steps --gap-s 5 --steady-s 2 --faults standby upgrade kill:20` ran three times in turn on the port (6771313f) and on e71fd1bd, with 60,000 terminals on a quiet 32-core machine. The later commit
closes the holes, and also has the first cures of recovery. No run lost a session, and every payment was right.

| Each run | The port | e71fd1bd | Target |
|---|---|---|---|
| A payment, p50, ms | 15.0, 16.7, 16.2 | 19.8, 18.7, 17.0 | |
| A payment, p99, ms | 27.3, 27.3, 28.0 | 34.2, 31.5, 31.7 | |
| A crash with a standby, p99.9, s | 0.43, 0.43, 0.36 | 0.38, 0.41, 0.37 | 0.23 |
| An upgrade, p99.9, s | 0.33, 0.37, 0.32 | 0.34, 0.36, 0.31 | 0.23 |
| After 20 s, p99.9, s | 2.00, 2.20, 2.19 | 2.14, 2.27, 2.00 | 1.09 |
| Its backlog, p99, s | 2.98, 3.37, 3.27 | 3.23, 3.34, 3.09 | 5 |

A payment has become 2 to 4 ms slower. The order of sends to a link is the suspect, since it can add a sync, but it was not timed by itself. The cures of recovery gained the switch nothing, which fits a limit of throughput.
**In the port's third upgrade the slowest terminal waited 20.2 s,** against under 0.4 s in the other five. That has not been traced, and three runs do not show that the later code is free of it.

## Verdict on the design
**The gateway's core is sound.** Letters are rows, so they need no new storage, and the rule of one home avoids two-phase commit.
**It is not as simple as it could be.** A foreign row first looks missing, so seven answers in eight run twice, and every program must tolerate a false miss. Every deadline waits for every store, and the number of workers is fixed for good.

**The front's protocol is good, and its structure is costly.** It is a second scheduler on top of steps, with its own blame, which is why the rules of 0.6.0 did not reach it.

These changes were proposed, in order. The gains are guesses.

1. Hold second requests until the first replies are out, which saves up to 40% on every route.
2. Let an endpoint declare where a message has its key, so that the engine routes it with no first run.
3. Batch the filter's calls, and send no bare ACK for a request whose reply is coming.
4. Take and commit steps in batches, with one lock for each.
5. Give the link a worker with no terminals.
6. Move the front's blame into the engine, and supervise a gateway's workers.

The first three should bring steps to 1.09 s, and five should bring the front near. A cold JVM will not get there, so Netty needs its standby.
