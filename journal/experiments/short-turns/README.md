# Short turns while a crowd of connections waits

`trial.patch` applies to 62459fd7, and is not in the product. It was meant to shorten each link of [a chain of new connections](../../redials.md), which takes two or three turns of the loop.

While over 128 connections wait in a worker, a turn reads at most 96 sessions, and those that have just had their turn are read first. Every late session at a waiting address is probed ahead of its reply. An address's queue is looked at as soon as one of its connections ends or answers.
An outage's addresses also stay with their workers for some seconds, with no change of run.

| `redial` at full size, with the log on, one run each | Resume p99.9 |
|---|---|
| Without the patch | 6.2 s, and 5.1 s with no log |
| With it | 5.4 s |
| With it, and a listen queue of 1,024 | 5.0 s |

Most chains were through sooner: after 3 s, at most 56 addresses waited in a worker, against 146. But the sessions that were catching up now queued for their reads. The longest waits were for ones that had sent only four to seven requests in 2 s.
In a small run, a capture showed such requests taking 240 ms. That makes an ACK late, which begins a new backlog, and later connections rightly wait for it. So the patch moves the wait and does not remove it. `storm` was no quicker either.
