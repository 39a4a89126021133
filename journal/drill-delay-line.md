# The drill's delay line

## Problem

The main job has 13,000 sessions behind a 30 ms round trip, and the development kernel has no netem.
The link must carry 1.5 Gbit/s, and several times that while terminals catch up after an outage.

## Choice

Every packet goes through user space, delayed or not: a TUN device for each class, one for the
router, and up to eight threads with one queue of each. The kernel's symmetric flow hash keeps both
directions of a flow on one thread, so the threads share nothing. Virtio-net headers let a 64 KB
packet pass in one read.

Sending undelayed classes over plain veths would be cheaper. It was not built: the promise 1 checker
would then need a packet capture, which can drop packets silently, and a link fault could not strike
any class at any time.

A link that loses or damages packets splits them into wire-sized segments first. Otherwise 1% loss
would mean losing 45 segments in a row.

## Measured

32 cores, 60,000 sessions, against a throwaway echo server with no store, load average about 3:

| | |
|---|---|
| Steady load | 1,544 Mbit/s, 55,348 requests/s |
| Terminals and delay line | 5.8 of their 16 cores |
| Terminals' timers late by, p99 | 0.17 ms |
| Median latency with no delay set, and with 30 ms | 0.26 ms, 30.5 ms |
| The second after a 4 s outage | 7,650 Mbit/s, 277,000 requests/s, no packet dropped |

## What went wrong

- A recovery of the main job is more than the line carries at once. Packets to the terminals then wait
  up to 0.2 s for it, and neither `rig` figure shows that. [Every system's resume time](resume-time.md#following-the-slowest-sessions)
  includes that wait.
- The first queues had a slot for every session. The kernel refused a length of 68,192, so each of
  the eight is now 32,767 at most.
- At load averages of 55 to 100, two runs of the main job lost 19 sessions each, mostly to time-outs,
  and the line's queues overflowed by 4,704 and 21,269 packets. Its threads now run at the highest
  priority. The next run, at load 97, dropped and lost nothing. That is one run, with product changes
  in between, so the cause is likely and not proved. The results carry `rig.packets_dropped` and
  `rig.timer_lag_p99_ms`, so that such a run can be recognised.
