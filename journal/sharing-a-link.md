# Hosts that share a link

## Problem

When [many hosts](drill-fleet.md) come back together behind one link, those that fall behind starve: the second reply's p99 was 11 to 14 s, against 4 s for one host. One host alone also
took 1.30 s to resume on `wan.toml`, where 1.09 s is required. Traces showed four causes.

1. The rate's law multiplies in both directions, so nothing brings two hosts' rates together. The leader reaches its concentrators and uploads first.
2. Such a session was charged 48 packets for its reopening, and then sent 900 to 1,400. Its TCP fills the queue for seconds, and the other hosts fall to their least rate.
3. Reopenings began 0.5 s after a slow gateway's first splice, and turned the ACK clock off for good. In one trace 11,900 replies then left at 3,900 a second, on a link that had proved 26,700.
4. Incomplete requests went first, and their window of 14,600 bytes let a whole backlog of small requests out. That took 0.31 s of the link while first replies waited, and overflowed its queue.

## Design

| Rule | Reason |
|---|---|
| The target for the queue is scaled by the time that the host's waiting sessions still need. | All hosts see one queue, and the longer target wins. So rates settle in proportion to the sessions that wait, and a host that starts into a full queue takes its share. |
| A reopening weighs what the session would have exchanged in the outage, and a busy one is saved up for. | The rate is then in real packets, and a low rate really holds busy sessions back. |
| The saving has a slow start, and ends after two fifths of the outage. | The first host back has had the whole link, and would open all its busy sessions at that rate. |
| The other sessions reopen in the order in which they resumed. | The longest wait for a second reply is then the shortest that it can be. |
| Incomplete requests follow the first replies, and the first second's repeats. | Their backlog then delays nobody's first reply. |
| The ACK clock runs while any first reply waits. | See cause 3. |

None of this changes what the filter does with a segment. It only reports a truer weight, so CW1's rules stand as they were.

## In the model

`tests/fleet` runs the real pacers. Each figure is the median of five seeds, with the worst in brackets, in seconds. The outage is 20 s unless the row says otherwise.

| Hosts | Resume p99.9, before | After | Second reply p99, before | After | Last window opens, before | After |
|---|---|---|---|---|---|---|
| 1 of 30,000 | 1.38 (1.39) | 0.95 (0.96) | 3.9 (3.9) | 3.3 (3.4) | 4.6 | 8.1 |
| The same, after 4 s | 0.80 (0.84) | 0.79 (0.83) | 1.7 (1.8) | 1.8 (1.8) | 2.0 | 2.1 |
| 8 of 3,750, together | 1.31 (1.39) | 1.08 (1.10) | 12.4 (14.0) | 4.1 (4.2) | 14.2 | 8.5 |
| The same, over 1 s | 0.86 (0.89) | 0.83 (0.90) | 15.7 (15.7) | 4.4 (4.4) | 16.5 | 9.9 |
| The same, over 5 s | 0.74 (0.80) | 0.70 (0.74) | 14.7 (16.2) | 2.8 (3.7) | 15.5 | 9.2 |
| 40 of 1,500, together | 1.31 (1.31) | 1.14 (1.17) | 13.2 (15.6) | 4.7 (5.1) | 17.2 | 8.7 |
| The same, over 5 s | 0.71 (0.74) | 0.63 (0.64) | 11.9 (12.4) | 2.7 (3.3) | 16.3 | 8.8 |
| 8 over 1 s, a queue of 5 ms | 1.12 (1.14) | 1.02 (1.04) | 18.3 (19.9) | 5.2 (5.7) | Over 20 | 8.5 |
| 8 over 1 s, a round trip of 80 ms | 0.69 (0.71) | **0.86** (0.90) | 12.8 (13.8) | 3.5 (3.5) | 14.3 | 8.4 |
| 8 over 1 s, a link 1.6 times as wide | 0.76 (0.80) | 0.67 (0.72) | 6.8 (7.9) | 1.9 (2.0) | 8.7 | 8.2 |
| 40 of 300, together | 1.27 (1.27) | **1.41** (1.80) | 6.5 (8.7) | 5.2 (5.7) | 12.7 | 7.9 |
| One of 8 | 0.56 (0.68) | 0.55 (0.63) | 1.0 (1.0) | 1.1 (1.5) | 1.3 | **5.4** |

While one of eight recovered, the others' p99 fell from 0.31 s to 0.07 s. **Busy sessions pay for all this.** A lone host's last window opens 3.5 s later, although 99% of its
backlogs are cleared in 5.7 s and not 7.3 s. On the wider link the last backlog ended after 11.4 s and not 10.0 s. On a long path an incomplete request's second round trip now comes last.

Each rule was then taken out by itself, as a planted bug. Each of these fails a test in `tests/fleet` or `tests/daemon/pacer_test.cpp`.

| Without | What happens |
|---|---|
| The scaled target | Eight hosts over 5 s have a second reply of 4.9 s (13.1), and forty of 3.4 s (10.7). |
| The saving | They have 14.6 s and 13.2 s. Hosts that return together do not need it. |
| Its slow start | Forty have 12.3 s. |
| Its end | Windows are still shut after 11 s. |
| The earlier rate afterwards | The last window opens 0.7 to 2 s later. |
| The order of resumes | One host's second reply takes 3.9 s. |
| Replies before requests | One host resumes in 1.38 s, and eight in 1.32 s. |
| Repeats before requests | One seed of five takes 1.35 s for eight hosts, since a repeat is lost too. |
| The ACK clock after the first reopening | A gateway that splices nine tenths of its sessions 0.6 s late resumes in 6.3 s, against 1.5 s. |

## On the kernel

These are three runs at full size on 32 cores with nothing else, whose host was a little noisy in the first two. None lost a session. The old pacer was not run in turn with them, and its figures are earlier ones.

| | Before | Resume p99.9 | Target | Of card terminals | Second reply p99, before | After | Backlog p99 |
|---|---|---|---|---|---|---|---|
| `wan.toml` after 4 s | | 0.99, 1.00, 1.06 | 0.65 | 0.75 to 0.87 | | 1.3, 1.4, 1.5 | 3.5 |
| `wan.toml` after 20 s | 1.30 | 1.25, 1.29, 1.21 | 0.85 | 1.08 to 1.11 | 3.8 | 3.7, 3.8, 3.8 | 7.9 to 8.1 |
| `fleet-8.toml` | 1.97 | 1.39, 1.50, 1.36 | 1.2 | 1.08 to 1.18 | 6.7 | 3.96, 3.96, 3.93 | 7.9 to 8.8 |

**So the second reply meets its 4 s, and every resume misses its target.** The worst class is now that of split requests or of uploads, which the model does not judge by itself. The link loses 0.1% of packets, and such a
session needs three after its turn. So about six of 1,900 wait 0.2 s for a timer, and the class's p99.9 is the last turn plus that. To serve them earlier costs everybody else as much, unless their backlog is held back.
The last splice came after 0.65 to 0.82 s.

A later series ran `wan.toml` on 6e53f70f [in turn with 0.6.0](where-the-time-goes.md#narrow-links-again). After 20 s the resume took 1.27 s against 1.23 s, and 1.07 s against 1.23 s for card terminals. The second reply took 3.77 s against 3.38 s.
One run of `fleet-8.toml` there resumed in 1.26 s, with a second reply of 4.00 s.

### Against the old pacer

Issue 65 requires three scenarios to be no worse. They ran three times on 3579d2e3, which has the old pacer, in turn with 6e53f70f, under the newer drill and on a quiet host. The three ran side by side, on 12, 12 and 8 cores.
The commits also differ by early replies and other changes. Times are in seconds, and each cell has the runs in their order.

| Scenario and outage | Resume p99.9, before | After | Second reply p99, before | After | Lost, before | After |
|---|---|---|---|---|---|---|
| `estate.toml`, 4 s | 0.61, 0.67, 0.58 | 0.59, 0.64, 0.59 | 0.51, 0.63, 0.54 | 0.62, 0.59, 0.57 | | |
| The same run, 20 s | 0.64, 0.61, 0.66 | 0.79, 0.60, 0.64 | 1.44, 1.34, 1.43 | 1.39, 1.31, 1.34 | 0, 0, 0 | 0, 0, 0 |
| `wan-short-queue.toml`, 4 s | 1.90, 0.95, 1.80 | 1.33, 0.99, 1.28 | 1.85, 1.41, 1.92 | 1.57, 1.97, 1.84 | | |
| The same run, 20 s | 5.97, 4.23, 4.15 | 1.81, 2.02, 2.22 | 4.00, 3.80, 3.87 | 3.80, 4.00, 3.97 | 0, 0, 0 | 0, 0, **1** |
| `experiments/mending-the-pacer/impatient.toml` | 22.1, 11.7, 12.0 | 11.9, 12.3, 22.6 | 10.4, 10.2, 6.9 | 10.2, 5.8, 10.1 | 89, 126, 11 | 0, 0, **21** |

The times are no worse, and the short queue resumes in half the time after 20 s. In `impatient.toml` the worst class is that of the uploads. The impatient terminals took 0.57 to 0.63 s, against 0.48 to 0.61 s before. How its sessions were lost was not recorded.

**But the short queue lost a session in two of six runs with the new code, and in none of three with the old.** Three more runs of 6e53f70f, side by side on 10 cores each, looked for that loss. They resumed in 1.31, 1.47 and 1.56 s after 4 s, and in
7.81, 2.12 and 2.02 s after 20 s. The 7.81 s was of the class `legacy`. The third run left one session of that class unfinished 30 s after the traffic's end, with a request of 166 bytes written and not acknowledged, which breaks promises 3 and 4.
That fits [K33](bugs/K33-backed-off-timer-stays.md), but no capture was taken. The first loss also counted twice, and its session was not recorded. So few runs cannot say whether the new code makes this more likely, and "no worse" was not shown for this scenario.
[Later traces](own-share.md#the-short-queues-lost-sessions) found that it is K33, and that 0.6.0 has more of it.

### Earlier runs on crowded cores

The next are single runs on four cores of a machine at a load of 35 to 55, so only the large differences count. Splices alone took up to 2.3 s, which decides the resume times.

| Scenario and size | Resume p99.9, before | After | Second reply p99, before | After | Lost, before | After |
|---|---|---|---|---|---|---|
| `fleet-8.toml`, a fifth | 2.02 | 3.24 | 12.2 | 6.0 | 0 | 0 |
| `wan.toml` after 20 s, a tenth | 1.25 | 1.49 | 3.9 | 4.1 | 0 | 0 |
| `wan-short-queue.toml`, two fifths, after 4 and 20 s | 1.40, 4.13 | 3.44, 4.21 | 2.2, 5.4 | 1.9, 5.2 | 0 | 0 |
| `estate.toml`, a half, after 4 and 20 s | 1.68, 1.63 | 2.26, 1.68 | 1.6, 2.0 | 1.3, 1.4 | 0 | 0 |
| `experiments/mending-the-pacer/impatient.toml` | 12.4 | 13.8 | 10.5 | 10.0 | 44 | 5 |

On the short queue, the times of over 3 s are those of split requests, and the other classes took 0.94 and 1.58 s, against 1.40 and 2.01 s before.

Six more outages of 4 s for each pacer, on that queue and at a load of 94 to 112, lost no session and did not settle whether it is worse. The worst class took 1.6 to 16.2 s, against 1.9 to 13.9 s before.
Card terminals took 0.9 to 3.9 s, against 1.3 to 4.1 s. Split requests took 1.1 to 4.2 s, against 1.1 to 3.1 s, so they may well have lost there. They now get their turns just ahead of the reopenings, whose backlogs overflow a short queue.

On the main job at a tenth of its size, one run after 20 s gave the slowest class its first reply in 0.8 s and its second 1.2 s later, while the backlog's p99 was 3.9 s. So the pacer held the light sessions' windows shut for
half of that time at most, on cores that were all busy. At full size the backlog [takes 3.5 to 3.8 s with no pacing at all](where-the-time-goes.md#what-still-stands-in-the-way), against 3.8 to 4.6 s with it.

## What lost

| Idea | Result |
|---|---|
| A lull of 0.3 s before busy sessions, and receive windows that the daemon steers | This was the first cure, and gave 4.3 s in a model and 5.4 to 5.8 s on real hosts. Six uploads were unfinished 21 s after one return. The filter judges a backlog's end by its flights, which a steered window would falsify. |
| A small request's reply shuts its window again | With the first cure, one real host took 1.15 to 1.20 s. It reverses a part of CW1's fix. |
| Incomplete requests 1.5, 3 or 6 round trips before the last reply | 1.31, 1.32 and 1.37 s, against 0.94 s after it. Their backlog made the queue drop the last replies, which then wait 0.2 s. |
| True weights with no scaled target and no end | Eight hosts had 10.4 s. |
| A rise in proportion to the waiting sessions, in place of the scaled target | 7.6 s. Both together gained little, except behind a short queue. |
| A target of up to 1.6 times the usual | It gave 4.4 s behind the short queue, but overflowed the way back in an existing test. |
| A head start that lasts while sessions keep joining | It gained 0.1 s for a slow gateway, and could hold reopenings for 14 s. |
| Putting off the pulses for balancers while the credit is spent | It gained 0.02 s. A service that stays held would get its pulses seconds late. |
| A first rate of 2 or 1.6 packets for each session | Fleets resumed 0.05 to 0.1 s sooner. It would slow a quiet host on a wide link by a fifth or more. |

We first guessed that the slow start could be left to the scaled target. But the rate falls by only 7% in a round trip, and forty small hosts open their eight busy sessions sooner than that.

## The question for separate machines

**With 40 hosts of 60,000 sessions, each on cores of its own, does the second reply's p99 stay at 4 s when they return together or over 5 s, and do the hosts finish together?**
One machine cannot answer that. Its fleets have 1,500 or 3,750 sessions a host, so a busy session's backlog is a large step for each, and their probes are few. It also gives all hosts the same stalls, which look like a queue.

[The drill now runs that](fleet-apart.md). Its first run showed that one slow host [still starved](own-share.md), and [later ones](forty-hosts.md) give the answer.

An earlier rig ran four hosts, and left 86 sessions of fourteen runs unfinished 18 s after the end. It took no capture, and its results name 33 of them.

| Sessions | Their state | Reading |
|---|---|---|
| 21 without timestamps | One request of 175 to 600 bytes was written and not acknowledged. | It fits [K33](bugs/K33-backed-off-timer-stays.md): the request was lost, and the timer was still backed off from two outages. Nothing else that is known picks out that class. |
| 5 downloads | All their requests were acknowledged, and two replies were under way. | They were still working off their backlog, or our socket had backed off. |
| 2 uploads | 26 and 158 kB were not acknowledged. | The same, on the peer's side. |
| 4 idle, 1 upload | Everything was answered, and only the FIN was not acknowledged. | Not traced. |

## What is left

- One host's 0.85 s is missed in the model too. Its gateway starts after 0.125 s, the first replies need 0.57 s of the link and the last flight 0.03 s. Answers to retries, pulses and keep-alive guards take a
  fifth to a quarter of the link meanwhile, and the answers may not be withheld (CW1).
- In the model, hosts that return together take just over 4 s for the second reply. Each reopened session sends its whole backlog, and that keeps the way back full for so long.
- A host that comes back more than 8 s after the others meets their busy sessions. It now [keeps its own share](own-share.md).
- Forty hosts of 300 sessions overfill their link with their least first rates of 400.
