# What sets the latency tail

## The problem

On the main job's load, `card` latency was 1.28x `plain` at p99 and 1.42x at p99.9, though the shim adds
only about 15 µs of CPU to a request. I suspected the daemon's sweeps, its sync of the witness each second,
and a handful of retransmissions. It was none of them.

The machine is that of [the running cost](running-cost.md), with 16 workers and packets steered to all 16
of the gateway's cores. The tools are in `experiments/running-cost/`. `trace.patch` applies to 1a519c3.

## Where a slow request waits

`tail.py` follows every `card` request through the terminal, the worker and the store. These are mean
times in ms, from the quietest of three runs.

| | Terminal is late | Sent, until read | Until its batch starts | Write and sync | Synced, until the reply is written | Way back |
|---|---|---|---|---|---|---|
| Holdfast, all | 0.08 | 0.22 | 0.48 | 0.96 | 0.22 | 0.13 |
| Its slowest 0.2% | 0.08 | **5.06** | 1.08 | 1.52 | **6.31** | 0.14 |
| `plain`, all | 0.09 | 0.20 | 0.48 | 0.93 | 0.16 | 0.14 |
| Its slowest 0.2% | 0.10 | **2.39** | 1.23 | 1.72 | **2.54** | 0.18 |

So they wait for the worker's thread, in both systems, and not for the disk.

| Holdfast, three runs | p99, ms | p99.9, ms |
|---|---|---|
| As it is | 7.7, 6.8, 5.9 | 14.8, 15.2, 13.2 |
| No sweeps | 6.5, 7.1, 6.4 | 14.6, 20.6, 13.1 |
| No sync of the witness | 9.1, 7.9, 5.3 | 15.2, 12.0, 10.4 |
| Neither | 7.4, 5.2, 5.2 | 15.3, 9.8, 10.8 |
| `plain` | 22.9, 5.4, 4.3 | 34.8, 11.0, 7.7 |

The host was busy in the first round. Of the slowest 0.2%, at most 4% overlapped a sweep and 7% a sync of
the witness, where 1 to 3% of all requests did. The page faults that follow a sync are not in those
shares. They take 0.01 cores, and three runs cannot rule out a small effect of theirs on p99.9.

## What the worker was doing

`stalls.py` joins those waits, for the slowest 0.5%, with the scheduler's events and a profile. In all
six runs, three of each system:

- The worker was on its core for about 70% of the wait, and 77 to 85% of that went to soft interrupts.
- It had been preempted for about a quarter, 88% or more of that by `ksoftirqd/31` and `kworker/31:1H`.
- It was asleep or waiting for an idle core to wake for 4% at most, and once, in `plain`, 10% on the disk.

The virtual disk has one queue, and its interrupts all go to core 31, which is one of the gateway's. Sixteen
stores sync without pause, and a worker that the scheduler puts on that core gets what they leave. I take that to be
why a little more work for each request makes the wait so much longer, but did not measure it apart.

## The test

`gateway.spare_cores = 1` keeps processes and packets off that core, for every system alike. Its time
still counts as the gateway's. Three rounds, in random order:

| | Holdfast p99 | `plain` p99 | Holdfast p99.9 | `plain` p99.9 |
|---|---|---|---|---|
| All 16 cores | 6.5, 5.2, 4.5 | 5.3, 4.0, 3.7 | 12.8, 16.3, 10.0 | 8.8, 10.1, 6.5 |
| Core 31 spare | 4.8, 3.2, 3.3 | 4.5, 3.2, 3.0 | 6.7, 4.5, 4.3 | 7.0, 6.3, 3.9 |
| The same, later | 4.0, 3.5, 3.7 | 3.4, 3.5, 3.4 | 9.9, 5.7, 5.2 | 4.4, 4.9, 5.0 |
| The same, on a quiet host | 3.1, 3.1, 3.3 | 2.9, 3.1, 3.0 | 4.2, 4.1, 4.4 | 3.7, 4.2, 3.7 |

| Holdfast over `plain`, median of the pairs | p99 | p99.9 |
|---|---|---|
| All 16 cores, three pairs | 1.23 (1.22-1.30) | 1.53 (1.45-1.61) |
| Core 31 spare, nine pairs | 1.07 (0.99-1.16) | 1.11 (0.71-2.23) |

What is left is about the shim's share of the CPU. This changes the method and not the product: on a host whose
workers share a core with a busy disk's interrupts, the longer tail is real.

## The retransmissions

`stalls.py` also records who retransmits, and why. Holdfast's were 0 to 4 in 7 s, all fast retransmits by
concentrators. `plain` had 3 to 5 loss probes by terminals, and about 20 fast retransmits by the gateway.

In a capture, each of four such retransmits came within a millisecond of an ACK that a commit had made, next to a
reply with the same ACK number. In one of them the reply had overtaken it, which makes it a duplicate. A single
duplicate sufficed, probably because a Linux sender without SACK lowers its threshold once it has seen reordering.
No rule of the protocol was broken.

`prompt.patch` leaves such an ACK out, once the socket has shown that it does not follow Nagle's rule. On the main
load terminals retransmitted 0, 5 and 0 segments with it, 0, 4 and 1 without it, and 0, 0 and 5 with `plain`. With
20 concentrators at 14,000 requests a second on a busy machine, it was 2, 0 and 0, against 0, 3 and 0, and 30, 8 and
27. The rig reorders packets for every system, so the patch stayed out.
