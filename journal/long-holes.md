# A long hole in the input of a peer without SACK

## The problem

What lies behind a hole is only in the socket, so a crash turns one lost segment into a run of hundreds. A resize of the table and a burst of loss make such runs too.
Without SACK, fast recovery sends one segment again for each round trip. [With SACK off](sack.md), that would have been every Linux peer's lot.

[The experiment](experiments/holes/test_uploads.py) uploads 600 kB over 100 ms, and gives the seconds from the gateway's return, or from the burst, to the reply. These are for
peers with timestamps, one run each on a busy machine. Those without were much the same.

| Case | Sender | SACK agreed | No SACK, no rule | Rules 1 and 2 | With rule 3 |
|---|---|---|---|---|---|
| 50 segments lost, no fault | CUBIC | 1.3 | 5.3 | 1.1 | 1.1 |
| | BBR | 1.2 | 5.7 | 1.0 | 0.9 |
| One lost, and a crash of no length | CUBIC | 1.3 | 40 or more | 0.8 | 1.1 |
| | BBR | 1.1 | 3.5 | 1.0 | 1.0 |
| One lost, and an outage of 3 s | CUBIC | 21 | 20 | 21 | 0.5 |
| | BBR | 0.5 | 0.6 | 0.2 | 0.5 |

## The rules

They are in `src/protocol/hole.hpp`. All of them lead the peer to one time-out, after which it goes back to the hole in slow start.

1. **A hole of over four segments draws two duplicate ACKs, and no third.** A prototype sent none. By Linux's source, F-RTO needs one after the time-out, or it waits for a second.
2. **If fast recovery has begun, the next ACK waits for the time-out.** At a crash the hole was short when the duplicates left, so the first rule comes too late.
3. **In an outage such a peer gets no zero window before its first time-out.** Linux does not count a time-out behind a zero window, and so takes each for the first and lowers its
   slow-start threshold again. At two, with nothing new to send, its window never grew. 0.4.0 had this too.
4. **The first ACK after an outage offers no room beyond what the peer has sent,** so that F-RTO cannot call the time-out spurious. This comes from the study of slow links, and was not measured alone.

Rules 2 and 3 use up one of the peer's retries, so they apply only within a second of the last ACK that moved, and never after a time-out has been seen.

## What went wrong

- I first counted only the socket's duplicates. The timer's ACK after a splice then made the third, the filter took the time-out for a fast retransmit, and forced a second one, which left the
  threshold at two. That spoiled 5 runs of 12. Duplicates are now counted where every ACK is written, and the timer leaves that one out.
- The simulation lost peers with three retries to rule 3 in two ways, each about once in a million schedules or less. A peer that had missed our last ACK was left unanswered, and so was every
  repeat of a segment that the input copy had no room for. Only one try can now go unanswered.

## The cost

A burst of five or more segments on a path of a few milliseconds now waits 200 ms, where fast recovery would have been quicker. A threshold that follows the round trip was not built.
Keeping [input beyond a hole](experiments/backed-off/beyond-a-hole.patch) in the copy would cure the crash, and neither the resize nor the burst.
