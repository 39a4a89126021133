# Full workers and dead sessions

## Problem
A worker at its limit on open files reset each new terminal, even while other workers were half empty. Three things led there.

| Cause | Before |
|---|---|
| The first worker to listen after an outage was offered every connection from it | 964 and 1,016 of 6,000 terminals were reset, with 4 workers of 2,000 files |
| Workers were added, and the kernel went on giving the full one its share | That share of the new terminals was reset |
| Terminals lost power and dialled again, and their old sessions stayed for the two hours of keep-alive | 39,613 of 60,000 were still shut out after two restarts. Each resume also began the two hours again. |

## The design
**A full worker does not listen.** The kernel then gives new connections to the others, and the daemon offers held ones only to those that listen. It listens again
0.1 s after it has room. If every worker is full, the filter holds new connections for a few seconds, as in an outage, and after that the host refuses them.

**It takes no more than it has room for.** A connection belongs to a store once it is claimed, and cannot be handed on. So the limit is applied first: to `accept()`,
and to the daemon's offers by `Owner::process_events(room)`. What is declined stays held, and the daemon offers it again in half a second.

**A full worker starts its terminals' keep-alive early**, every 20 s. It lowers `TCP_KEEPIDLE` to one second, and restores it once no probe is unanswered. A peer that has
rebooted answers with a RST. One that does not answer is given up by the socket's own interval and count, which is after 11 minutes by default. The sessions are taken 64 at
a time, 10 ms apart.

**Idle time carries across a resume.** The filter already knows when each session's last input came. Two seconds after a resume the worker asks it, and starts the
keep-alive at the time at which the first socket would have. The filter does not note answers to probes, so a live terminal that has been silent for over two hours gets one
probe after each restart. A lost table loses the time, and the count then starts at the resume.

## Results
Each is one run on a busy machine, with 6,000 terminals and 4 workers of 2,000 files unless it says otherwise.

| Case | Result |
|---|---|
| All lose power and dial again | All were served within 8 s, with no restart. |
| They redial during an outage of 15 s | None was reset, and the longest wait after the restart was 1.0 s. The workers ended with 1,399 to 1,922 files. |
| Three workers are added to one that is nearly full, and 400 terminals connect | None was reset. |

## What lost, and what went wrong
- **Waiting 2 s for workers that are starting** evened the shares, but three of six runs still lost 43 to 95 terminals, and it delays every large recovery. The first worker is now
  given [only its share](bugs/GR10-one-worker-takes-an-outage.md) at once.
- **Dropping an excess session so that it is held** does not work. It has been claimed by then, and is offered only to a later owner of the same store.
- **Probing before the worker is full** would send packets to every terminal of a fleet that is merely large, and many pay for each one.
- **Resetting the sessions that have been silent longest** needs no answer, but would end live ones.
- **The first version declined offers in the order of their ids.** With room for 60 of 300 connections from one address, only 2 were answered. The other 58 had sockets, and
  waited for earlier connections of their address that were still held. The daemon offers the oldest first, so the worker now declines the last.

## The cost
While no worker has room, a connection from an outage waits until its hold ends, where it used to be reset at once. If it has sent input, later connections from its
address wait with it.
