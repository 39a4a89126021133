# Mending the pacer

## The problem

[The first pacer](paced-recovery.md) met the resume time on `scenarios/wan.toml` when it was new, and no longer did. 0.4.0 took
1.21 and 1.10 s after outages of 4 and 20 s, and an early 0.5.0 took 1.50 and 1.25 s, where 1.09 s is required. A link of 400 packets a
second took up to 14 s. Jitter made a backlog last 2.4 times as long, and a satellite link left 318 sessions unanswered.

Times below are the resume p99.9 of the worst class, in seconds. Each figure is one run. A run marked "busy" shared its 32 cores
with a load of 25 to 85, and the others had the machine to themselves. The scenarios that are not in `bench/scenarios/` are in
`experiments/mending-the-pacer/`.

## What a trace of `wan.toml` showed

The link carries 5,500 packets in 0.1 s. While first replies waited after the 4 s outage, 2,100 of the outbound ones were answers to
retries. Once those were thinned, 2,000 idle peers with keep-alives took 8,800 packets in 0.9 s, which is a fifth of the link. Their
keep-alives had shut their windows in the second before the meter came on, and each then got room for a request, and repeats of it.

We did not find why 0.5.0 was slower than 0.4.0. The surveys of waiting input were suspected, and were neither measured nor changed.
The time does follow the host's speed: in runs whose virtual CPUs waited 220 to 380 s for real ones, the last splice came after 1.25 to 1.36 s
and not after 0.7 s, and the resume took 1.12 to 1.48 s even with the new pacer.

## The changes

Most were measured together, for lack of machine time. This is what is known of each by itself.

| Change | What it gained |
|---|---|
| A frequent keep-alive leaves the window open. | That class fell from 8,800 packets to 1,500. With the next change, the median class fell from 1.05 to 0.78 s (busy). |
| One segment reopens the window of a peer that retries. | Split requests took 1,500 window updates in place of 2,200. |
| Without credit, Linux's later retries are answered only every 3 s. | Bare ACKs fell from about 2,200 to between 700 and 1,300 in 0.1 s, while replies waited. |
| First replies follow the rate of their ACKs, and start at 2.5 packets a second for each session. | They left at 4,000 to 4,700 in 0.1 s, and before at 2,100 to 3,700. |
| Ticks wait for credit, the panel is sized to the service, and pacing starts at 32 sessions and 400 packets a second. | The slow links in the next table. |
| The law takes the third shortest of eight delays, less the jitter that the panel has learnt. | With jitter the backlog took 1.20 and 1.26 times that of a steady link, and before 2.4 times. |
| A delay that stays put for six round trips is the route's. | In the model, 16 ms more cost the reopenings under 1 s, and before 11 s. |
| A missed probe is a loss only if its peer answers the next, or if nearly all first replies were acknowledged. | In the model, a third of the peers cut off and 8 ms more leave the first replies within 0.55 s. |
| Reopenings wait while an eighth of the replies are overdue. | `two-links.toml` took 1.33, 1.43 and 4.69 s, and without it 4.04 and 4.37 s. |
| A first reply may be 64 KiB long. | A reply of 20 kB no longer waits for its reopening. With the last change, `wan.toml` after 20 s went from 0.81 to 0.88 s. |

Segments that a call makes for a live session are charged to the meter. Answers to a peer's own segments are not. They cannot wait, so one
peer could otherwise use up the whole rate.

## Results

"Before" already has no SACK, except on the slow links.

| Scenario | Floor | Before | After |
|---|---|---|---|
| `wan.toml`, 4 s | 0.39, or 0.49 with retries | 0.86 at a quarter of the size | 0.79, 0.83, 0.86, 0.87, 0.88 |
| `wan.toml`, 20 s | 0.60, or 0.64 | 0.93, 0.96 at a quarter | 0.87, 0.88, 0.88, 0.89, 1.11 |
| `estate.toml`, 4 s | 0.26 | | 0.58, 0.60, 0.61, 0.62 |
| `estate.toml`, 20 s | 0.40 | | 0.66, 0.67, 0.67, 0.96 |
| 400 packets a second, 380 sessions | 0.48 | 2.45 (busy) | 0.60 |
| The same, 1,000 sessions | 1.15, or 1.87 | 12.9 (busy) | 1.42 |
| `satellite.toml` | 1.10 | 12.1, and 318 unanswered | 2.39, 3.51 (busy), 4.75 |
| 2% loss on a shared link | 0.75 | 4.00 | 2.05, 2.23 |
| 90 terminals on one link of 64 kbit/s | 0.7 | 2.08 | 1.15, 2.05 (busy), 2.25 |
| A table loss on `narrow-link.toml` | 0.17 | 3.95 | 1.76, 7.05 |

The satellite, lossy and 64 kbit/s mixes were written after the law, and nothing was tuned to them. The goals for `wan.toml` were 0.65 and 0.85 s.
The first is missed because the first reply leaves 0.1 to 0.15 s after the gateway's start, and the way back then needs 0.49 s.

## A short queue on the way back

Those figures are of a law that counted only confirmed losses. Linux answers one probe in half a second, so a loss on the way back is never confirmed, and the reopenings
overflowed a short inbound queue unseen. After 20 s, `wan-short-queue.toml` lost 0, 0, 2 and 4 sessions, and its second reply's p99 was 5.1 to 13.4 s, against 4.2 s before.
Now every miss counts once nearly all first replies are acknowledged. `impatient.toml` then lost 3 sessions, against 40 beside it (busy). A reopening also weighs more after a
long wait, and a miss stops the quick first rise. Two busy runs with that weight lost 0 and 217, so
[AC3](bugs/AC3-short-queue-loses-sessions-after-the-return.md) remains. There the backlog keeps the link full for over 10 s, and nothing restrains a session whose window is open.

These are the runs of the final law. That build also has [the pulse for balancers](balancers.md).

| Scenario | After 4 s | After 20 s | Second reply after 20 s | Lost |
|---|---|---|---|---|
| `wan.toml` | 0.72, 0.76, 0.85, 1.01, 1.15 | 1.01, 1.02, 1.03, 1.09, 1.10 | 3.4 to 3.5 | None |
| `wan-short-queue.toml`, on five cores | 1.00, 1.10, 1.81 | 1.27, 1.31, 1.35 | 3.7 to 4.0 | None |
| `estate.toml`, on five cores | 0.70 | 0.73 | 1.5 | None |
| `impatient.toml`, on five cores | | 12.1, 13.1 | 10.0, 10.1 | 15, 87 |

So `wan.toml` missed its 1.09 s in two of ten recoveries, and is 0.14 s slower after 20 s than in the table above. It sends 0.35 more packets for each session, and the
link drops twice as many. We guess that these are the pulses of sessions that are still held, which no meter sees, and have not traced it. When each first reply's ACK could
set off a pulse, a small run took 1.6 to 2.5 s. Putting pulses off while the credit is spent is the next thing to try.

## What failed

- **A start at four packets a second for each session** gained nothing at full size (a median class of 0.78 s, against 0.74 s with 2.5), and overflowed the model's queue.
- **The latest rate of ACKs, in place of their peak,** gained nothing in one noisy run, and shrinks from round to round when peers are dead.
- **Taking any steady delay for the route's.** The reopened sessions keep the inbound queue just full, with a few losses, and that looks the same. The rate
  then jumped every 0.7 s, and 54 to 322 peers without timestamps lost a request and were still backed off 11 s later. A delay that came after the recovery began
  must now outlast the least rate too.
- **Counting many misses as loss even with no queue,** which jitter can hide, held fast branches to the least rate in the model, beside slow ones.
- **Leaving any stack's retries unanswered** lost 5 sessions in a million simulated schedules. A peer that has lost two zero windows looks as if it ignored them.
- **Releasing the reopenings as soon as fewer than an eighth of the replies were overdue** took 4.23 s on `two-links.toml`. They now wait for a thirty-second.

## What is left

- One rate serves the host. When half of the peers share a narrow link, the others' probes keep the rate too high for it. One run in three of `two-links.toml`
  missed the required 2.4 s, and was not traced. The fast half's second replies also wait for the slow half's first. A rate for each group of peers would cure both.
- A table loss with a short outage may not turn the meter on, and its pulses do not wait for credit. The run of 7.05 s dropped 109,000 packets.
- The drill's terminals share one kernel's timer wheel, so their retries come in bursts that separate machines would not make. They were not scattered.
