# Terminals that share addresses, storm in and give up

## Problem

The worst collapses of 0.6.0 came from the order between connections, and the drill showed none of them.
Each of its classes had 250 addresses, all sessions opened before the clock began, and a terminal waited for ever.
Its only death was `kill -9`, after which the library suspects no message, so it also missed what a real crash costs.

## Shared addresses

Every judge names a connection by its source address and port, in a packet and in the store alike. The address used to give the class, too.

| Option | Verdict |
|---|---|
| A real NAT in the router | Not built. The judges would need its table, and the run would time connection tracking as well. |
| A fixed range of ports for each class | The first experiment did this. It has to guess each class's dials, and nobody can guess those of terminals that give up. |
| Ports are taken in turn, and a shared table gives each one's class | Built. It costs a byte for each connection. |

No port is used twice, so one address carries 64,512 connections in a run. The whole main job and 5,000 dialling terminals do not fit there even at one instant.
`dials-one-address.toml` therefore puts the main job's traffic on a quarter of its sessions. Using ports again would let a stale segment or sync count towards the wrong connection, and was left out.

## Giving up

A terminal that leaves must not hide what was done to it. Its FIN may wait behind a zero window, so the router cannot tell when it left, and the terminal records that time.
A RST, FIN or SYN that the router saw before then is judged as if the terminal had stayed. Its wait goes on from the first try, so the limit on waits with no fault still applies.
What is lost is the sight of a session that hangs after its terminal has left. Keep a patient class beside the others for that.

Two things in the drill would have bent the figures, and both were found by reading.
A process paused all its dials for 20 ms after each failed attempt, which a stream of departures would have renewed for ever.
And a class got processes by its requests alone, so 30,000 TLS terminals that dial for each request had two.

## A real crash

The first plan was `kill -ABRT`. But the library counts a fatal signal as a crash only if it comes from the kernel or from the process itself, so that would have rehearsed `kill -9` again.
The drill queues a SIGABRT that names the worker as its sender. It stops the supervisor first, which would otherwise replace the workers at once and leave no outage.
It kills the group as soon as the kernel shows each worker dying. Waiting until they had gone would have added the release of their memory to the fault.

## First runs

These are single runs on four cores of a crowded machine, before any cure for shared addresses. Only the large differences mean anything.

| Scenario | Scale | Result |
|---|---|---|
| `redial.toml` | 0.01 | 2,550 connections were left, and the resume p99.9 was 1.01 s. |
| `redial.toml` | 0.1 | **None of the 3,000 busy terminals was answered** in the 46 s after the return. They left 93,366 connections. |
| `redial-tls.toml` | 0.01 | 864 were left, and the resume p99.9 was 4.5 s. |
| `redial-tls.toml` | 0.1 | 2,109 of 2,252 waiting terminals were never answered. The terminals' own cores were full too. |
| `storm.toml` | 0.1 | The storm's p99 was 6.7 s. |
| `crash.toml` | 0.1 | Crashes resumed in 0.38, 0.28 and 0.61 s, and kills in 0.41, 0.58 and 0.68 s. The reference gateway has no steps out, so this shows only that a crash costs it no more. |
| `idle-writes.toml` | 0.1 | 126 bytes a second were written for each session. |

These are at full size, on 32 cores whose host stole some of their time, at bdb8c84c and one run each. The last requests got only 4 or 5 s, so a session that was merely behind then counts as unfinished.

| Scenario | Result | Target |
|---|---|---|
| `dials-four-addresses.toml` | The dials' p99 was 7.3 s or more, since 14,689 were cut short. 1,042 sessions were unfinished. | 25 ms |
| `storm.toml` | The storm's p99 was 9.1 s or more, and 51,812 sessions were unfinished. | 1.5 s |
| `kill-one-address.toml` | The resume p99.9 was 3.4 s, and new connections' p99 4.6 s. None was lost. | 1.5 times that of many addresses |
| `redial.toml` | None of the 30,000 busy terminals was answered again ([DR2](bugs/DR2-left-connections-fill-the-table.md)), and 1,888 other sessions were unfinished. | 1.09 s |
| `redial-tls.toml` | 20,855 of 22,603 waiting terminals had no answer 20 s after the return. | As fast as the cores can sign |
| `dials-in-a-hand-over.toml` | New connections' p99 was 0.09 s, in the upgrade and in the kill. | 0.2 s and two round trips |

An earlier trial had seen new connections wait 1.1 to 4.3 s in a hand-over. The last scenario does not show that, nor does it behind four addresses (0.14 s, at a scale of 0.3), so it is no proof of a cure.
It has since been given 50,000 idle terminals and four addresses, which [the cause](bugs/DR3-new-connections-wait-for-idle-splices.md) needs.
