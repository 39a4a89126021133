# Knowing that a link is wide before the first reply

## Problem

A reply that leaves before its session has a socket halves the resume on a wide link, and on `wan.toml` every form of it was worse than the splice: 2.3 to 4.6 s against 1.13 s.
A form that found the link narrow during the recovery still took 1.78 s. So the verdict has to be there before the first reply, and no setting may be needed.

## What could tell

| Evidence | Verdict |
|---|---|
| A train of probes in the outage | Not built. It measures the whole link, so each of forty hosts would find it wide. And the daemon's four threads make about 70,000 segments a second, which proves less than the main job's usual traffic does. |
| The same at agreed moments of the wall clock, so that hosts that are down together probe together | Not built, for the second reason. It would also overflow a narrow link while keep-alives depend on it. |
| The rate that an earlier recovery reached | Not built. One host that recovered alone has had the room of all the others. A host's first crash has no such figure either. |
| The shortest burst of arrivals | Not built. A stall of the host bunches packets just as a wide link does. |
| The interfaces' own counters | Not built. They include the traffic to databases and upstreams. |
| **The host's usual traffic** | Chosen. It is the one rate that all hosts are known to get at the same time. |

The filter counts the segments that sockets send to their peers, and the daemon keeps the median of the last nine seconds in which nothing was held or paced.
These are single runs, the first two at a tenth of their size.

| Traffic | Segments a second, for each session | Waiting after the outage | Seconds of that traffic for the first replies | Verdict |
|---|---|---|---|---|
| `tollgate.toml` | 0.90 | 52% | 0.58 | Wide |
| `wan.toml` | 0.31 | 52% | 1.7 | Narrow |
| The shared link of `test_paced_recovery.py` | 0.78 | Over 85% | Over 1.1 | Narrow |

The line is at 0.8 s. At least half of the sessions are taken to wait, since an outage of 1 s would otherwise make `wan.toml`'s link wide.

## What the verdict does not prove

It shows room for the first replies, and none for a backlog of 20 s: a busy host's link may be nearly full. So pacing stays on. A wide link only doubles the first rate, and spares
its sessions [the deference to other hosts](sharing-a-link.md). The verdict is withdrawn while the probes show a queue beyond the target, and for the rest of the recovery after 0.3 s of that.

A quiet host on a wide link is taken for one on a narrow link, which costs it time only. So is any host in the first two seconds of its daemon.
