# Erasing without stalling the sessions

## Problem
Two ordinary events stalled every terminal, on a simulated disk of 250 MB/s with a sync of 1 ms.
- When the back end returned to a backlog of 2 GiB, all of it was erased ahead of the next batch.
- An orderly stop erased its logs before the process ended, so a restart took six times as long as one by `kill -9`.

All figures are from a crowded machine. Release 0.4.0 has no mirror, while the later runs keep one on the same disk, and so write twice as much.

## The back end's return
Two workers serve 2,000 terminals and 80 that upload 1 MB/s each. Each row is one run.

| Change | Longest wait after the return |
|---|---|
| 0.4.0 | 1.59 s |
| Between two batches, erase 1 MiB and twice the last batch's size, and sync that | 0.32 s |
| Slices of 256 KiB, and records join a backlog in files of 1 MiB | 0.21 s |
| Once the last batch's size, and not twice | 0.16 s |

The aim of 0.1 s is not met there. That disk is close to full use even while the back end is away, and the longest wait in that time was 0.2 to 0.3 s. With 250 MB/s
for each copy, the longest wait after a return to 2.6 GiB was 0.05 s. Two runs at that speed with a longer absence reached `max_record_backlog`, so input waited for
seconds by design, and then 0.26 and 0.52 s. The cost of slices is that a backlog stays on the disk longer: 3.5 GiB took 25 s.

## The stop
A process that is told to stop cannot know whether a successor will come.

| Option | Verdict |
|---|---|
| Leave the erasure to the successor | Card data would stay after a final stop. |
| Leave it to a child process | systemd kills that child, or waits for it. |
| Serve on while erasing, and then stop | Chosen |

In that haste a log is retired every 30 ms, and nothing waits for its deadline but the head of each log, which is about to be overwritten. The workers stop together,
since the early ones' terminals would otherwise wait for the last. Logs of under 2 MiB need none of this.

Sixteen workers serve 4,000 terminals and 40 that upload. These are the p99.9 waits of three stops, and the median of three kills between them.

| Change | Stop | Kill |
|---|---|---|
| 0.4.0 | 1.13, 1.18 and 1.20 s | 0.20 s |
| Haste for at most 2 s, with a log every 100 ms | 0.43, 0.45 and 0.52 s | 0.20 s |
| A log every 30 ms | 0.48, 0.49 and 0.51 s | 0.11 s |
| Haste for at most 3.5 s | 0.45, 0.47 and 0.51 s | 0.17 s |
| The same, five stops | 0.34 to 0.52 s | 0.19 s |
| Also waiting for short logs, which was dropped | 0.18 to 0.84 s in eight stops | 0.17 and 0.25 s |

So a stop is still about twice as slow as a kill, and the aim is not met. At 2 s the haste ran out of time, but the noise hides whether the later changes gain anything.
About 0.2 s passes between the last reply and the end of the process. My guess is the store's second opening, which reads both logs to find what is left to erase.
Erasing in the opening that served would save that. The haste has costs too: replies take 0.1 to 0.2 s for about 2 s, and the process takes 3 s to end, where it took 1 s.
