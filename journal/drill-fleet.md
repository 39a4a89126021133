# Many hosts in one drill

## Problem

Forty hosts share their links, and a bad release brings them back together. A first rig, apart from the drill, showed that the hosts that fall behind then starve.
These are its single runs of 0.6.0 on `wan.toml` with 12,000 sessions in all, after an outage of 20 s, on a noisy machine.

| Hosts | Floor, s | Resume p99.9, s | Second reply p99, s |
|---|---|---|---|
| 1 | 0.60 | 1.44 | 3.8 |
| 8 | 0.60 | 2.06 | 11.4 |
| 40 | 0.60 | 1.92 | 11.1 |
| 8, returning over 5 s | 0.60 | 1.05 | 13.9 |
| One of 8 | 0.10 | 0.39 | 1.0 |

That rig kept its stores in memory, did not judge promise 1, and had faults of its own. A cure that passed there could have broken a promise unseen.

## Design

The drill's one host became a list. Each has a namespace, a veth to the router, a daemon, a gateway and a disk. A fault runs the same code as before on a thread for each host, so every kind of fault works on a fleet.

| Question | Chosen | What lost, on paper |
|---|---|---|
| Which process drives a host's terminals? | Every process has sessions at all hosts, and a stopwatch for each. | A process for each class and host makes 480 of them, each waking every 2 ms. |
| Do hosts wait for each other before a fault strikes? | No. The first begins the fault's record, and each notes its own return. | A barrier deadlocks when two overlapping faults get the hosts' turns in different orders. |
| From when does a terminal's resume count? | From its own host's return. | From the first return, a spread of 5 s would read as a resume of 5 s. |

A test plants a gateway that commits ahead of its sync on the last of three hosts only, and promise 1 catches it.

## What failed first

- Before a fault that loses table and gateway together, terminals stop dialling until the gateway is back. With several hosts, one host's return from an *earlier* fault let them dial again, and three new connections were reset at another host. Faults now count their holds.
- Forty daemons on two cores took over 30 s to load their filters, which the drill took for a hang. Its patience now grows with the hosts.

One run of `fleet-40-spread.toml` at a tenth of its size, on four crowded cores, lost no session and kept all four promises. Its resume p99.9 was 1.92 s, and its second reply's p99 5.2 s.
Half of the hosts had resumed after 0.51 s, 90% after 0.97 s and the last after 1.92 s. In `fleet-one-of-8.toml` at that size, the others' p99 rose from 108 to 266 ms.

At full size on 32 cores, whose host stole some of their time, one run of `fleet-8.toml` at bdb8c84c lost no session. Against a floor of 0.60 s, its resume p99.9 was 1.97 s, the second reply's p99 6.7 s and the backlog's 8.1 s.
Half of the hosts had resumed after 1.11 s, and the last after 1.39 s.

## The model

`tests/fleet` runs the real pacer of each host against a model of its filter, its terminals and the link. A run takes 0.3 s, and its seed fixes it.
It was written again from the experiment that first traced the starvation, without that one's stalls, dead terminals and steered windows. The table compares the two over eleven seeds, by the median and range of the second reply's p99 in seconds.

| After 20 s | Experiment | `tests/fleet` | Its resume p99.9 | Real hosts, above |
|---|---|---|---|---|
| 1 host of 30,000 | 3.9 (3.8 to 3.9) | 3.9 (3.8 to 3.9) | 1.38 | 3.8 |
| 8 of 3,750, over 1 s | 12.6 (9.1 to 16.9) | 11.9 (8.2 to 15.5) | 0.84 | 11.4, together |
| 8 of 3,750, over 5 s | 14.1 (11.6 to 16.9) | 12.7 (10.9 to 19.2) | 0.74 | 13.9 |
| 40 of 1,500, together | 13.0 (9.0 to 16.3) | 13.0 (11.1 to 15.2) | 1.31 | 11.1 |
| One of 8 | 1.0 (0.8 to 1.2) | 1.0 (0.8 to 1.2) | 0.54 | 1.0 |

Those are the figures of the pacer before [the cure](sharing-a-link.md), which the tests now hold.
The model has no CPU, and its resumes are mostly well below those of the real hosts. A cure that steers receive windows needs the model's terminals to obey them, in `send_what_fits`.
