# A host's own share, and who reopens first

Two rules were added to [those for a shared link](sharing-a-link.md), each after a trace.

## A host that falls behind starved

**How we knew.** The first run of forty hosts of 60,000 sessions, on [separate machines](fleet-apart.md), returned together after 20 s. Half of the hosts had a second reply's p99 of 3.3 s, and 90% had 4.0 s. But the fleet's was 13.6 s, and the last host's 19.0 s.
That host had 28% of its CPU stolen for the first seconds, and its site 49%. It still had 25,000 windows shut when the others opened their concentrators and uploads. Their TCP kept the inbound queue full for over ten seconds, so the host stayed at its least rate,
a twentieth of its first, and its waiting sessions fell by 400 to 1,000 a second. A second host took 10.1 s. With returns spread over 5 s, a host with 4% stolen made almost no progress from its third second to its sixth.

**The rule.** A host's shut sessions use none of the link, although they had a share of it before the outage. So after the first second, no queue brings the rate below that share. The daemon already knew the host's usual packets a second. A reopening's price is about twice
what the host then sends, so the first floor was twice the usual rate. It is no higher than the best rate of the first replies' ACKs, since the usual traffic may go by another link. Busy sessions have no floor.

The table has the model's second reply p99, as the median and the worst of 11 or 15 seeds, in seconds.

| Floor | 8 hosts over 15 s | 8 over 10 s | 8 over 5 s | 40 together | 40 over 5 s | Resume p99.9 of 8 behind a queue of 5 ms |
|---|---|---|---|---|---|---|
| None | 8.7 (16.1) | 6.9 (19.6) | 2.8 (4.0) | 4.7 (5.2) | 2.1 (4.6) | 1.02 (1.09) |
| The usual rate | 5.7 (8.5) | 3.1 (5.9) | 2.8 (4.2) | 4.5 (4.7) | 2.2 (3.7) | 1.05 (1.07) |
| Twice that | 3.7 (4.7) | 3.1 (4.4) | 2.2 (2.8) | 4.1 (4.3) | 2.2 (3.5) | 1.15 (1.23) |
| The same, after 1 s | 4.0 (4.5) | 3.4 (5.4) | 2.7 (3.7) | 4.2 (4.3) | 2.1 (4.0) | 1.04 (1.09) |
| The same, after 1.5 s | 4.0 (5.9) | 3.4 (4.9) | 2.7 (3.6) | 4.2 (4.3) | 2.1 (4.4) | 1.02 (1.09) |

From the first reopening on, the floor crowded out other hosts' first replies. A lone host is the same with any floor. In the last column, the first two rows are of five seeds.

**That floor lost sessions.** In the script of [TC9](bugs/TC9-early-replies-overrun-a-link-that-has-narrowed.md), the link narrows to 2 Mbit/s at the kill, and 900 terminals have few retries. A floor from their earlier traffic is four times what it carries.
Even with a slow start and a cut at each loss, it overran the link for half a second, and 1 to 150 terminals gave up. So the rule that landed is a *claim*. It rises by 15% in a round trip, falls by 30% while probes are lost, and then rises by 3%.
And only a host that usually sends 4,000 packets a second makes it, which leaves out all the small hosts of the table above. The next table is of hosts with 15,000 sessions, over seven seeds.

| Second reply p99 of 4 hosts over 15 s | |
|---|---|
| No claim | 6.7 (7.6) |
| The plain floor | 3.8 (5.1) |
| A claim whose cuts last | 4.4 (6.9) |
| **A claim that recovers by 3%** | 4.4 (5.5) |
| One that recovers by 15%, which would keep a narrowed link overflowing | 4.2 (4.9) |

Eight such hosts that returned together or within 10 s had 2.2 to 3.5 s with no claim, and 2.4 to 3.5 s with one whose cuts last.

The model had never told its pacers their usual traffic. At first it counted each segment of a download, which the filter does not. One small host in ten then took its link to be wide, and opened its busy sessions at once, and forty hosts over 5 s had 5.1 s.
**So a host that wrongly takes a shared link to be wide still harms the others.** On `wan.toml` the usual rate is 0.7 packets a second for each waiting session, and the threshold is 1.25.

## The short queue's lost sessions

`wan-short-queue.toml` had left one session unfinished in two of six runs. The drill now logs segments, and reports a hanging terminal's timer. Every case that we traced is [K33](bugs/K33-backed-off-timer-stays.md), and this one is from the forty hosts.

| Time, s | What happened to a Linux terminal without timestamps |
|---|---|
| 62.2 to 79.0 | It sends its request seven times, and each gets a zero window. Its RTO doubles to about 17 s. |
| 84.1, 84.7 | It gets its reply, and then the ACK and an open window. An ACK for a retransmission gives it no sample (RFC 6298, section 3). |
| 84.7 | Its next request is lost. |
| 102.1 | It sends that again and is answered. Its RTO is now 33 s, and its third request is lost too. |
| 136.0 | The drill gives up, 30 s after the traffic's end, just as that timer is due. |

So such a session is slow and not broken, and it takes two losses. The single losses are far easier to count. On the short queue, the reopenings kept the way back at 103 to 110% of its capacity for three seconds, and it dropped 2 to 12%.
The rate rises by 15% in a round trip, which overshoots a queue of 5 ms before the probes can show it.

**The rule.** The first reopenings have a slow start, and for about 0.3 s the link has room. Waiting peers without timestamps now get those turns. The filter's notice says which they are.

| The model: backed-off peers whose next request a queue of 5 ms drops | One host | Its second reply | Eight hosts over 1 s | Their second reply |
|---|---|---|---|---|
| In the order of first replies | 2.6% | 3.8 s | 2.2% | 5.2 s |
| A rise in proportion to the target | 0.9% | 4.1 s | 1.1% | 7.5 s |
| Twice that rise | 1.6% | 3.8 s | 1.4% | 5.5 s |
| The same, and a target that recovers more slowly | 0.8% | 3.9 s | 1.2% | 8.0 s |
| **Those peers first** | 0.6% | 3.7 s | 0.6% | 4.2 s |
| Those peers first, with the slow rise meanwhile | 0.6% | 3.9 s | 0.6% | 6.9 s |

On the kernel, that scenario ran with one outage of 20 s, in turn on four cores of a crowded machine. The table counts the terminals, of about 730 without timestamps, that still waited for a timer 9 s after the return.

| 0.6.0 | Before the rule | With it |
|---|---|---|
| 89, 32, 22 | 11, 23, 20 | **2, 2, 2** |

The first run of 0.6.0 was on starved cores. So the present pacer was not worse than the old one, as two losses in six runs had suggested, and the rule takes away nine in ten of what remained. It gains nothing if most peers lack timestamps,
and it cannot help against the path's own loss. We looked again through Linux for a segment that would make such a peer repeat a lone lost request, and found none. The filter can even see the loss, in the sequence number of the peer's answer to a probe.

## What stands in the way of one host's 0.85 s

On 32 quiet cores, one run of `wan.toml` at 63763c6d took 0.98 s after 4 s and 1.27 s after 20 s. Its workers had spliced the waiting sessions after 0.23 and 0.32 s, so the link decides the rest.
This is the outbound link's time in one run at a quarter of the size, on four cores, from the return until nearly all whole requests had their replies.

| Seconds of the link | After 4 s | After 20 s |
|---|---|---|
| The gateway starts | 0.16 | 0.16 |
| First replies and their repeats | 0.38 | 0.55 |
| Zero windows, for retries, new requests and balancers | 0.19 | 0.11 |
| Split requests that joined the queue before any reply, and their backlog | Under 0.01 | 0.09 |
| Downloads, keep-alive guards and the rest | 0.08 | 0.04 |
| **In all** | **0.8** | **0.95** |

The link is full throughout. Split requests and uploads come next, and need 0.1 s more. About three in a thousand of them lose a packet to the path, and wait 0.2 s for a timer, which is their class's p99.9.

- **The targets are below what this order can give.** After 20 s the start, the replies, the zero windows and the last flight come to 0.85 s with no split request served. After 4 s they come to 0.76 s, against 0.65 s.
- To meet the required 1.09 s, split requests would have to go before the last 0.2 s of replies, with their backlog held back. A window cannot do that, since one segment's worth admits the whole backlog. Shutting it again [reverses a part of CW1's fix](sharing-a-link.md#what-lost).
- A retry could be answered by the reply itself, if that is ready. That might save half of the zero windows. It was not built.

[`requests-wait-for-the-others.patch`](experiments/own-share/requests-wait-for-the-others.patch) removes the fourth row, by keeping split requests back until most sessions have joined. In two pairs of runs on the short queue, card terminals went from 1.25 and 1.33 s to 1.30 and 1.18 s,
and split requests from 2.17 and 2.14 s to 2.13 and 2.28 s. But the second reply rose from 4.0 and 4.2 s to 4.3 and 4.7 s, since that backlog then competes with the reopenings. A third run, on cores that a build shared, was worse in all.
It was not timed on the long queue, and is not kept.
