# Forty hosts of 60,000 sessions

**The question** was [written beforehand](sharing-a-link.md#the-question-for-separate-machines): with each host on cores of its own, does the second reply's p99 stay at 4 s, and do the hosts finish together?

**The fleet misses both targets, 1.2 s for the resume and 4 s for the second reply, in every run.** After 20 s its second reply took 5.6 to 11.4 s when the hosts returned together, against 18.4 to 19.4 s for 0.6.0. The hosts do not finish together.
The last ones are those whose CPU was stolen. Among hosts that kept 90% of theirs, the second reply took 2.8 to 3.7 s, against 5.8 to 12.2 s, and the resume 1.3 to 1.9 s.

## Method

`bench/scenarios/fleet-full.toml` ran on [the rig for separate machines](fleet-apart.md), with 81 virtual machines of 8 AMD EPYC cores: 40 hosts, 40 sites and the link. That is 2.4 million sessions, 720,000 requests a second and 10 Gbit/s, behind one link of 2.2 million packets a second.
0.6.0 (349d3e26) and 1b133be9 ran in turn, three times each, on the same machines and under the same drill. The machines were shared with other work, differed in speed, and sent all their traffic through tunnels in user space.
**In the recoveries, 7 to 18% of the hosts' CPU was stolen, and 16 to 35% of the sites'.** Single machines lost up to 74%. All the trials together took 307 core-hours. [`experiments/forty-hosts/`](experiments/forty-hosts) has each run's whole report.

## Results

Times are in seconds from each host's own return, and each cell has the three runs in their order. The resume is the p99.9 of the worst class.

| Outage | | 0.6.0 | 1b133be9 | Floor | Target |
|---|---|---|---|---|---|
| 4 s | Resume | 3.67, 5.05, 3.18 | 5.91, 3.08, 4.33 | 0.40 | |
| | Second reply p99 | 5.8, 6.4, 8.7 | 7.3, 4.5, 8.8 | | |
| 20 s, together | Resume | 3.28, 5.70, 6.35 | 7.47, 2.13, 10.09 | 0.60 | 1.2 |
| | Resume p50 of all sessions | 0.81, 0.79, 0.83 | 0.67, 0.70, 0.71 | | |
| | Second reply p99 | 18.4, 18.6, 19.4 | **7.3, 5.6, 11.4** | | 4 |
| | Backlog p99 | Not within 20 s | 12.5, 8.9, 15.5 | | |
| 20 s, over 5 s | Resume | 23.3, 9.31, never | 9.31, 3.70, 11.14 | 0.61 | 1.2 |
| | Second reply p99 | 20.6, 20.2, 21.2 | **12.2, 8.0, 14.4** | | 4 |
| Whole run | Sessions lost | 0, 4, 1,724 | 4, 1, 3 | | 0 |
| | Early ACKs and wrong bytes | None | None | | |
| | Packets that the rig itself dropped, of 250 million | 73,000, 14,000, 119,000 | 0, 323,000, 52,000 | | |

The two builds cannot be told apart by the worst class's resume, nor after 4 s. The next table has only the hosts at which neither machine lost over 10% of its CPU in the four seconds after the return. There were 6 to 15 of them in each recovery.
They were picked afterwards, and the others' slowness left them more of the link.

| After 20 s, at the quiet hosts | | 0.6.0 | 1b133be9 |
|---|---|---|---|
| Together | Resume | 1.95, 1.89, 1.78 | 1.34, 1.65, 1.89 |
| | Second reply p99 | 5.8, 7.7, 12.2 | 3.7, 3.3, 3.2 |
| Over 5 s | Resume | 3.96, 2.60, 5.26 | 1.57, 1.41, 1.50 |
| | Second reply p99 | 6.5, 9.3, 8.9 | 2.8, 3.4, 3.2 |

One earlier run, before [a host's claim to its own share](own-share.md), had quieter machines, with 2% stolen from the hosts. It resumed in 2.10 s together and 6.62 s over 5 s, with second replies of 13.6 and 5.2 s, and lost two sessions.
It did not run in turn with the others, so **these runs do not show what the claim gains by itself.**

## Where the time goes

This is the first run of 1b133be9, whose second replies are the middle ones of the three. The limit is the link's floor: one packet for each waiting session at 2.2 million a second, and a round trip.

| s | kill at 6 s for 4 s | kill at 22 s for 20 s | kill at 62 s for 20 s |
|---|---|---|---|
| Hosts, and the spread of their returns | 40, 0.17 | 40, 0.10 | 40, 5.01 |
| Waiting sessions | 811,029 | 1,252,978 | 1,267,271 |
| The link's floor | 0.40 | 0.60 | 0.61 |
| Resume p99.9 of the worst class | 5.91 (upload) | 7.47 (churn) | 9.31 (upload) |
| Resume p50 / p99 / p99.9 | 0.57 / 2.82 / 3.83 | 0.67 / 2.42 / 3.54 | 0.66 / 4.33 / 8.78 |
| Second reply p50 / p99 | 1.13 / 7.27 | 1.98 / 7.34 | 1.72 / 12.19 |
| Backlog p50 / p99 | 1.29 / 9.57 | 2.72 / 12.45 | 2.52 / 17.04 |
| Lease | 0.04 / 0.15 / 0.29 | 0.03 / 0.04 / 0.22 | 0.03 / 0.11 / 0.61 |
| Loaded | 0.11 / 0.30 / 0.97 | 0.08 / 0.12 / 0.59 | 0.11 / 0.29 / 1.11 |
| Judged | 0.18 / 0.48 / 1.05 | 0.14 / 0.23 / 0.81 | 0.17 / 0.44 / 1.66 |
| First commit | 0.27 / 0.56 / 1.43 | 0.21 / 0.34 / 0.90 | 0.26 / 0.53 / 2.14 |
| Waiting spliced | 0.72 / 1.63 / 2.78 | 0.87 / 1.29 / 3.73 | 1.01 / 1.68 / 4.80 |
| All spliced | 2.26 / 5.01 / 7.30 | 1.73 / 2.52 / 7.25 | 2.22 / 3.50 / 8.52 |
| 99% resumed | 0.94 / 1.95 / 4.16 | 1.04 / 1.51 / 3.87 | 1.05 / 1.82 / 9.18 |
| A host's second reply p99 | 2.13 / 5.77 / 8.52 | 3.64 / 5.96 / 16.65 | 3.01 / 4.85 / 13.63 |
| 99% of backlogs | 3.54 / 7.60 / inf | 7.21 / 14.29 / inf | 7.73 / 11.80 / 22.54 |
| Shares of the hosts' cores | 53 13 1 15 18 | 62 13 1 17 7 | 61 14 1 13 12 |
| Shares of the sites' cores | 24 2 0 43 31 | 26 2 0 51 21 | 27 2 0 49 22 |
| Shares of the workers | 41 5 2 37 0 15 | 49 8 0 35 0 8 | 45 8 1 35 0 11 |
| The last host, its cores, its site's and its workers | 31; 24 7 1 5 63; 19 2 0 39 40; 19 2 5 47 0 26 | 13; 30 8 0 4 57; 17 1 0 67 14; 22 5 2 47 0 24 | 3; 17 5 1 3 74; 12 1 0 81 7; 18 2 3 40 0 36 |

Three figures are for half of the hosts, 90% and the last. A host's phase ends with its last worker.
Shares are per cent, up to the moment at which 90% of the hosts had resumed. Those of cores are
tasks, softirq, disk, idle and stolen. Those of workers, until their waiting sessions are spliced,
are computing, sending, on disk, and waiting for a core, for peers or a pause, and for the rest.

"Sending" is in the workers' shares, and in the cores' softirq. A host's cores also run the drill's router and the tunnels.

**Up to the 90%, the hosts were busy.** Their cores were idle for 13 to 17% of the time and on disk for 1%. The workers computed for 41 to 49%, and waited for a core for 35 to 37%. After 20 s the median host had committed its first batch at 0.21 s, spliced its
waiting sessions at 0.87 s and resumed at 1.04 s, which is 1.7 times the limit. One host on 16 cores of its own has spliced them at 0.32 s, and then waits for the link. So with eight such cores, the splices and the link take about as long as each other.

**The last ones were on slower machines.** The long tail was 2.2, 2.4 and 7.4 s, and those three hosts had 63, 57 and 74% of their CPU stolen. All hosts have the same work. In the three runs, 18 of the 360 recoveries of a host had a second reply's p99 of over 8 s,
and in each of them the host or its site had lost 36% or more. With 0.6.0 there were 61, and some had lost only 3%. So 0.6.0's hosts starve each other, and we saw that now only of hosts that were starved of CPU as well.
Whether those wait for the CPU alone, or also take their own stalls for a queue, was not traced. The worst class is mostly the uploads or `churn`, whose new connections [wait for the earlier input of their address](order-of-connections.md) at a slow host.

**What stands in the way** of a verdict on the targets is machines that nobody else uses. On these, the link's answers alone took 22 to 48 ms at p99 for the median site, where 15 ms is free. But even the quiet hosts miss the 1.2 s, as [one host alone does](own-share.md#what-stands-in-the-way-of-one-hosts-085-s).

## The lost sessions

| Sessions | 0.6.0 | 1b133be9 | What the segments show |
|---|---|---|---|
| Without timestamps, unanswered at the end | 1 | 2 | [K33](bugs/K33-backed-off-timer-stays.md). Each had a request in flight, an open window, and an RTO of 34 to 43 s after seven back-offs. The earlier run's two were the same. |
| New connections, reset at once | 3 | 6 | [N111](bugs/N111-handshake-on-two-cores-is-reset.md), which this test found. |
| Keep-alives that timed out | 1,722 | 0 | All were at one host, which had 60 to 80% of its CPU stolen for ten seconds of an outage. The one that we traced heard nothing from it for 12 s. |
| Terminals with few retries | 2 | 0 | Both were at one host. The one that we traced gave up on its FIN after under 2 s, while that host answered a second late. |

So the sessions without timestamps that an [earlier rig](sharing-a-link.md#the-question-for-separate-machines) left unfinished were very likely K33 too. Here it is about one in 100,000 such sessions in a run of three outages.
