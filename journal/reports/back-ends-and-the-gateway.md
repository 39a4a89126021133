# A test of the back ends, the gateway and the cures since 0.6.0

A model that had written none of it tested 3579d2e3 by its manual, on the real daemon and kernel. Terminals, servers and issuers each kept a record of what they sent and got, and a script compared
those with the promises. All ran on four cores of a busy machine, with at most 400 terminals, so this says nothing of speed or of full size. Each figure is from one run. The random loads were not kept.

## Finds

All twelve are in the front. [The index of bugs](../bugs/README.md) has their accounts and their state, and `tests/finds/front/` has the scripts from TA4 on.

| Kind | Finds |
|---|---|
| Lost data | TA4 and TA12, messages with no reply after a FIN or an upgrade. TA8, a handled request with no row. |
| A wrong answer or a repeat | TA1, sign-ons that are repeated to another effect. TA2, replies that are off by one. TA9, an old file of sent requests. |
| Lost sessions | TA3, a key that was once watched. TA6, no back-pressure on a link. TA10, a standby with fewer parts. |
| Waits and limits | TA5, the answer to a push. TA7, a binary fallback. TA11, a keep-alive. |

Only TA8 came from a random load. The others came from asking what a real protocol or operator does that the front's model leaves out.

## What held

The random faults were kills, aborts, kills in a stalled or slow sync, freezes, standbys, upgrades, takeovers, table losses, restarts of the daemon, and kills and freezes of the server or worker.

| Subject | Load | What was checked |
|---|---|---|
| The TCP back end, with one and three parts, once with 2% loss | 2 runs, 208,000 requests, 51 faults | No request was repeated, misdirected or out of order, or ran without its sign-on. Each fallback had its row. No upgrade put a request in doubt. |
| The HTTP back end before gunicorn, also with 2% loss and with TLS | 3 runs, 172,000 requests, 79 faults | Each message had one key, and each key one message. Replies were right and in order. TA8 was the exception. |
| The supervisor and the volatile store, at 50aa4acb | 3 runs, 294,000 requests, 102 faults | The same, also when single parts were killed or stopped |
| `gateway.py` on three workers, the front's `switch.py` on three parts, and the C++ switch alternating with 0.6.0's | 3 runs, 183,000 payments, 74 faults, with resets of the issuer's link | None was debited twice or answered twice. None was both approved and reversed, or neither, for a terminal that stayed. No timely answer timed out, marked or not. |
| `gateway.py` with no fault, and an issuer with Nagle's rule | 117,000 payments | The same |
| A reversal on a new connection, right behind its payment, on three workers and with both back ends | 4 runs, 29,500 pairs, 58 faults | None overtook. |
| nginx and HAProxy as upstreams that refuse or accept our certificate, in TLS 1.2 and 1.3, with and without tickets, with one worker and two | 9 runs, 56,000 payments, 130 kills | Each forwarded payment arrived once or was listed. |
| Deadly messages and a deadly row among 150 terminals: `abort()`, SIGSEGV, `_exit()`, and a crash in another thread | 6 runs, 66,000 requests | Only the culprits were set aside. The longest wait was 1.8 s, and 3.8 s with `_exit()`. `discard` and `reset` left the promised rows. |
| Starts and takeovers after one copy had a file damaged, cut or deleted, with 0.6.0 and this build taking turns as library and as daemon | 2 runs, 212,000 requests, 37 damaged files | Every row kept its value, and no session was lost. |
| `put_time_out()` through twelve kinds of outage, alone and in a gateway | 24 runs | It came at most 1.5 s late, and marked. After a kill in a stall it lost the stall's 3 s, as the manual says. |

The earlier scripts of GR1, GR4 to GR7, GR9, GR11 and GR12 held. GR8's no longer starts its example. In its place, an own timer of 0.5 s kept its count beside a slow reader, with gaps of at most 1.5 s across two kills.
`may_open()` let exactly 50 of 3,000 payments through five kills. Thirty odd HTTP responses never reached the wrong terminal, and odd pushes and thirty odd files did no harm.

In five of the upstream runs, 4 to 10 terminals were reset. Three more runs lost 6 to 18, all before their first reply, and three without table losses lost none, which fits K41. With TLS, kills reset handshakes that were under way (KB25).

## After the fixes

| Commit | Load | Result |
|---|---|---|
| 50aa4acb | The TCP back end with TLS and `in_doubt = "repeat"`: 72,000 requests, 22 faults | Each repeat was listed. |
| d1d0e7e1 | Both switches of several workers, with 2% loss: 100,000 payments, 44 faults. Reversals on new connections: 15,200 pairs, 39 faults. | All was right. |
| ac6e4c0e, with the shortlist | Reversals on new connections, half of the runs behind one balancer with PROXY headers in two pieces: 47,600 pairs, 82 faults | None overtook. |
| c1cfe6a1 | Both back ends and the front's switch: 162,000 requests, 62 faults | All was right, and TA8 did not come back. |

At c1cfe6a1 the scripts of TA4 to TA8, TA10 and TA11 held, and TA9's did not. TA12 was found there.

## Leads

- Since the fix of TA6, a terminal that does not read for `timeout_ms` while its request is open gets the fallback, and loses the pushes that waited in its link. The request is kept.
- A server that says an error and hangs up, as Redis does at `maxclients`, is dialled again and again without `pidfile`. Its terminal gets that error each time, unasked.
- A TCP server's reply over the framing's limit puts its request in doubt. A 200 whose body ends with the delimiter does not fit the framing, and many servers end a body with a line feed.
- Over HTTP, a push once reached its terminal before the reply to `opened`, after a crash.
- Reboots, the packages and units, workers in Go and Node, Netty, and a lost worker's store were not tried.
