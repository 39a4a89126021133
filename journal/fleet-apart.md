# A fleet on separate machines

## Problem

Forty hosts of 60,000 sessions need about 2.2 million packets a second each way through one bottleneck, and no machine of ours carries that. [The drill's fleet](drill-fleet.md) shares 60,000 sessions among its hosts, and
gives them all the same stalls. An earlier rig ran four hosts on separate machines, but did not judge promise 1, timed resumes across two clocks, and kept nothing about the sessions that it left unfinished.

## Design

Each host has a machine, and its terminals have another, the *site*. One more machine keeps the bottleneck. [The drill's manual](../docs/drill.md#on-separate-machines) has the commands.

| Question | Chosen | What lost, on paper |
|---|---|---|
| Where is the bottleneck? | On one machine, which sees only each packet's size and answers with its wait. A packet has 15 ms of delay to sit out anyway, so the question is free if its answer comes sooner. | All packets through one machine are 20 Gbit/s. A fortieth of every host's sessions at each site, behind forty separate queues, is not one link. It also makes 1,600 tunnels that carry one packet a millisecond each, so nothing can be batched. |
| Where are a host's terminals? | On a machine of their own, joined to it by four TCP connections. | On the host's machine there would be no tunnel and half the machines, but the gateway would keep four cores of eight. |
| Who judges promise 1? | The host's machine, which sees the segments and the syncs on one clock. | At the site, the clocks' error could hide an early ACK or invent one. |
| Who causes the faults? | The host, from its own copy of the scenario. It runs the same code as on one machine, against a copy of the site's counters. Only facts cross between machines, and no commands. | |
| From when does a resume count? | From the host's own stamp, moved by the least difference that the site has seen between a stamp and its arrival. That flatters it by the quickest message's trip, about 1 ms. | The machines' wall clocks agreed only within some tens of milliseconds. |
| How are quantiles pooled? | Each site writes its histograms, and `bench/fleet-report` adds them up. | |

The link's queues go by the sites' stamps and not by when their questions arrive, so that a stall of the link's machine makes packets late and does not drop them.

## What the rig costs

These are from three hosts of 60,000 sessions on virtual machines of 8 cores, and from forty. All their traffic goes through tunnels in user space.

| | Three hosts | Forty |
|---|---|---|
| The link's answer, p99, at the median site and the worst | 16 and 70 ms | 17 and 55 ms |
| Latency before any fault, p99, at the median host and the worst | 197 and 582 ms | 81 and 184 ms |
| Stolen from the hosts' cores in a recovery | 24% | 2% |

So about one packet in a hundred is late, by the rig's doing. In an outage the drill took half a core of a host's machine, and the tunnels 0.3 more.

## What failed

- We took the 24% for the halts of idle virtual cores, and tried busy loops of the lowest priority on every core. The stolen share fell to 3%, but the latency's p99 stayed at 176 to 186 ms and the resumes took 1.2 to 2.7 s against 1.0 to 2.2 s. They were dropped.
- Thirty-nine small pairs on three machines of each kind showed that the link's machine takes about one core. They overloaded the others, and some sessions had not had the gateway's FIN when a drain of only 8 s ended. That was not traced.
- The first start of forty hosts was lost, because `--start` came 4 to 7 s before their sessions were open. Every host refused to run, as it should. Allow 25 s.
- In a series of runs, a site dialled its host while the last run's program still listened there, and both gave up. Each run now gets other ports.
- On a starved core, the test's two daemons took over 30 s to load their filters. A host now waits as long as a whole fleet on one machine may need, but 60 s was not enough either, so the test needs a quiet machine.
- A flow's segments do not always keep to one lane between two machines, probably because each kernel hashes flows in its own way. A few are therefore reordered, and reach the host on two cores. That is how [N111](bugs/N111-handshake-on-two-cores-is-reset.md) showed.
