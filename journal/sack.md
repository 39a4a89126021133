# Offer SACK, or not

## The problem

A SACK block is an acknowledgment, and bytes beyond a hole are never committed. So Holdfast can never
send one. It can still offer SACK in the handshake, which gets it the peer's blocks for its own
output, or it can strike the option out. One choice covers both directions. Both are built, as the
service's `sack` setting, and the first default was `true`.

## Mixed traffic

`experiments/sack/compare.py` runs `mixed.toml` in the drill: 300 card terminals, 150 with 5 KB
requests and replies, two uploads and two downloads, over 30 ms with random loss each way. A bulk flow
has at most 512 KiB in flight, which caps it near 130 Mbit/s. Syncs take 1 ms. The three modes of a
cell ran side by side, six times with fresh seeds, on 48379cf and Linux 7.3. `runs.jsonl` has all 108.

**The machine was busy**: a load average of 48 to 136 on 32 cores, with the rig confined to three that
others used too. The drill's own timers were 6 ms late at p99 in the median run, and 328 ms in the
worst. The first three rounds ran six drills at once at 0.1% loss; I suspected that of starving them
and ran three more rounds with three at once, which were not much calmer. All are counted. The worst
latencies below, and BBR's rates at 0.1%, say more about the machine than about SACK.

Median, with the worst run in brackets. Rates are Mbit/s for one flow, and latencies are ms.

| Loss | Senders | SACK | Upload | Download | Card p99 | 5 KB p50 | 5 KB p99 |
|---|---|---|---|---|---|---|---|
| 0 | cubic | plain TCP | 124 (118) | 124 (119) | 58 (60) | 33 (34) | 59 (61) |
| | | offered | 118 (90) | 115 (94) | 58 (195) | 34 (40) | 71 (557) |
| | | not offered | 119 (107) | 121 (110) | 61 (168) | 34 (36) | 61 (184) |
| 0 | BBR | plain TCP | 122 (95) | 121 (97) | 59 (114) | 36 (40) | 66 (118) |
| | | offered | 120 (78) | 119 (83) | 59 (152) | 36 (48) | 69 (141) |
| | | not offered | 120 (69) | 120 (75) | 60 (127) | 37 (55) | 69 (135) |
| 0.1% | cubic | plain TCP | 14 (12) | 14 (13) | 93 (1,212) | 35 (49) | 175 (1,229) |
| | | offered | 15 (5.8) | 13 (11) | 78 (2,228) | 35 (60) | 87 (2,490) |
| | | not offered | 12 (11) | 14 (13) | 76 (1,704) | 35 (56) | 231 (1,950) |
| 0.1% | BBR | plain TCP | 71 (36) | 68 (37) | 131 (1,024) | 44 (86) | 138 (975) |
| | | offered | **14** (0.8) | 70 (47) | 158 (1,819) | 42 (63) | 218 (2,195) |
| | | not offered | 52 (28) | 63 (43) | 197 (1,180) | 45 (72) | 289 (1,376) |
| 1% | cubic | plain TCP | 4.0 (2.8) | 4.0 (3.7) | 285 (934) | 35 (145) | 324 (868) |
| | | offered | **0.8** (0.7) | 3.9 (3.8) | 279 (295) | 35 (49) | 395 (492) |
| | | not offered | 3.4 (1.3) | 4.1 (3.8) | 287 (1,491) | 36 (270) | 401 (1,868) |
| 1% | BBR | plain TCP | 56 (27) | 54 (29) | 397 (1,049) | 41 (233) | 381 (958) |
| | | offered | **0.9** (0.4) | 45 (19) | 301 (1,884) | 39 (303) | 426 (2,195) |
| | | not offered | 18 (12) | **23** (20) | 283 (324) | 40 (56) | 420 (516) |

- Without loss, and for card-sized requests, the choice makes no difference.
- Offering SACK cuts uploads at 1% loss to a fifth of plain TCP's rate with cubic, and a sixtieth with
  BBR. At 0.1% cubic's uploads ranged from 6 to 25 Mbit/s, above plain TCP in some runs. I do not know why.
- Not offering it leaves cubic's downloads alone, and halves BBR's at 1%.
- Not offering it also means more time-outs: about 220 a run on each side at 1%, against 110 at the
  terminals and 6 at the gateway. That fits the worse 5 KB p99 at 0.1%, though that column is noisy.

## Offering SACK stalled uploads

I expected slow uploads, but not failed runs. With SACK offered, 4 of the 12 runs at 1% ended with a
session or two lost, and no run in another mode did. `uploads.toml` isolates it: 20 cubic uploads
at 1%, three runs of each mode, with the terminals' timers read after 19 s.

| SACK | Mbit/s a flow | Request p99, s | Terminals' RTO, median (highest), s | Unfinished 30 s after the last request |
|---|---|---|---|---|
| plain TCP | 4.2, 4.3, 4.3 | 1.6 to 1.8 | 0.23 (0.24) | 0 of 60 |
| offered | 1.9, 1.8, 1.8 | 9.4 to 9.8 | 2.3 to 2.5 (11) | **4 of 60** |
| not offered | 3.8, 3.9, 3.9 | 1.8 to 2.1 | 0.24 (0.28) | 0 of 60 |

No byte was wrong, but the drill counts such a session as a broken promise, and so would its user.

### The cause

`experiments/stalls/test_controls.py` adds a control: plain TCP behind a router that strips the
receiver's blocks. That and a capture separate two effects.

**Each hole waits for a timer, and that is Linux's.** Once SACK is agreed it ignores bare duplicate
ACKs. The ACK that ends the wait covers segments that were sent only once, so F-RTO calls the timeout
spurious and restores the window. The next hole then waits too, some 360 ms each on this path. A window
that never shrinks may also be why cubic sometimes beat plain TCP at 0.1%.

**The timer grew, and that was ours.** A kernel acknowledges all that lay behind a hole in one segment,
which covers the retransmission and so gives no sample of the round trip. The gateway reads 256 KiB at
a time, so a longer run took two commits. In the capture their ACKs are 1 ms apart, and the second
covers only segments sent 0.7 s before, and at a later hole 1.05 s. Linux prefers that age to the
timestamp echo. A longer timer makes the next sample older still.

| Option | Result |
|---|---|
| Have the server layer commit the whole run at once | Leaves out applications on the library, and lets one session fill a batch. Not built. |
| Correct the timestamp echo | Linux does not look at it for such an ACK. Not built. |
| Discard input beyond a hole, so that all is sent again | Every loss costs a timeout and a slow start. Not built. |
| **Keep the ACK back until the commits reach the end of the run** | Chosen. One flag in the session. |

An application that stops short of the end delays the ACK until the peer's next retry, which is
answered with the commit point. Sessions without SACK are left alone: their holes last one round trip
and shrink the window, so nothing compounds.

`uploads.toml` again, on Linux 6.18 at a load of about 45, three runs with all rows side by side:

| Senders | SACK | Mbit/s a flow | Request p99, s | RTO, median (highest), s | Unfinished |
|---|---|---|---|---|---|
| cubic | plain TCP | 3.8 to 4.1 | 1.7 to 1.9 | 0.23 (0.24) | 0 of 60 |
| | not offered | 3.1 to 3.6 | 2.3 to 2.6 | 0.24 (0.56) | 0 of 60 |
| | offered, an ACK for each commit | 1.6 to 2.1 | 6.4 to 9.8 | 1.5 to 2.4 (13) | **5 of 60** |
| | offered, one ACK | 3.2 to 3.3 | 3.3 to 3.5 | 0.24 (4.1) | 0 of 60 |
| BBR | offered, an ACK for each commit | 1.9 to 2.1 | 8.4 to 10 | 1.0 to 1.4 (11) | **1 of 60** |
| | offered, one ACK | 3.0 to 3.5 | 2.7 to 3.7 | 0.24 (0.49) | 0 of 60 |

The one timer of 4.1 s was not traced. In the control, four flows got 2.7 to 3.7 Mbit/s each, and 2.7 to
3.5 on plain TCP without blocks, so what is left is the price of sending none. The table of mixed traffic
was measured with an ACK for each commit, and has not been repeated.

## Decision

The default is `sack = false`. Its worst median is a third of plain TCP's rate. With SACK offered, BBR
uploads at 1% loss get a tenth: 3.1 to 3.7 Mbit/s in the control, against 33 on plain TCP and 16 to 22
with SACK not offered.

It has a price in safety as well as speed. When the table is lost, the application is dead and its
store has been rolled back, the peer's blocks can reveal output that the peer holds beyond a hole and
the store lacks (`simulation.md`, seed 340417). Without them that session can go on from the old store.
The case was already open for every peer without SACK, and is now open by default. It needs those
three failures, a store that is stale in output only, and a lost segment at just that place.
[Version records](version-record.md) have since closed that case, and 0.4.0 [offered SACK by default](bugs/R1-stale-retry-clock.md) again.

## Off again in 0.5.0

With SACK offered, a Linux terminal that pipelined over 1% loss had a p99 of 1,442 ms, against 92 on plain TCP and 291 without SACK. [The echo](echo.md) now cures what SACK was turned on for, and
[long holes](long-holes.md) have a rule of their own, so the default is `false` again, in the test harness too. A session keeps what it has agreed.

`bench/tax.py` gives each class's p99 in ms at 1% loss. These are its Linux peers, as the median of three rounds and the worst. The machine had a load of 70 on 32 cores, which is why plain TCP is slower than above.

| Round trip | Traffic | Plain | Plain without SACK | Holdfast | With `sack = true` |
|---|---|---|---|---|---|
| 30 ms | Card | 315 (324) | 295 (303) | 344 (414) | 348 (541) |
| | 5 kB request | 348 (365) | 356 (360) | 352 (582) | 455 (762) |
| | Pipelined | 256 (283) | 307 (352) | 393 (422) | 1,835 (2,261) |
| | 100 kB upload | 512 (565) | 549 (623) | 1,137 (1,163) | 2,359 (5,046) |
| | 100 kB download | 479 (672) | 695 (754) | 614 (868) | 541 (582) |
| 150 ms | Card | 623 (631) | 606 (672) | 680 (705) | 614 (868) |
| | 5 kB request | 713 (737) | 893 (942) | 967 (991) | 1,343 (1,638) |
| | Pipelined | 496 (520) | 1,024 (1,065) | 1,196 (1,343) | 4,129 (4,522) |
| | 100 kB upload | 1,606 (1,606) | 2,589 (2,589) | 2,785 (3,015) | 5,571 (5,767) |
| | 100 kB download | 1,737 (1,819) | 2,195 (2,589) | 2,081 (2,261) | 1,688 (1,835) |

Uploads over 30 ms look twice as slow as on plain TCP without SACK, and those of peers without options 1.5 to 2.2 times. But each run has only some 160 of them. Alone and side by side, 900 such uploads had a p99 of 696 ms against
532, and 1,800 had 729 against 655, with a fifth more time-outs. I guessed that the limit of three duplicate ACKs for each commit was the cause. A limit of sixteen gave 713, so it stays. The rest was not traced.

Against plain TCP with SACK, pipelined traffic still pays up to three times. Only honest blocks could end that, and those need the store to commit input that is out of order.
