# A test of the peer's backlog and of blame by time

This is an independent test of 96d2affa, by a model that had not written it. It read both changes, and made about 200 short runs of the unchanged programs, with Linux peers in network namespaces. Most cases were also run against release 0.5.0. The causes come from reading the code, and from captures for BJ5 and BJ9. No fix was tried.

## Finds

| ID | What happens | Under 0.5.0 |
|---|---|---|
| BJ1 | An upstream's line on which a C++ step throws kills the process 11 times and blocks its link, so ten approved payments are declined. | All are approved. |
| BJ2 | With no fault, an upstream that sends 1,300 bytes every 10 ms makes timers of 1 s take up to 14 s. | They take 1.1 s. |
| BJ3 | One idle terminal's keep-alive shuts its address out of the healthy workers while its own is down. | There is no wait. |
| BJ4 | Dials from an outage whose terminals have gone cost their address 3 s each, so twelve cost 36 s. | There is no wait. |
| BJ5 | Late answers to earlier probes end the backlog of an issuer with BBR, and 40% of its approvals are declined. | It is worse. |
| BJ6 | An issuer that writes with `MSG_EOR` has 82% of its approvals declined. | It is the same. |
| BJ7 | After two crashes, five steps that keep being rolled back make every other request take 9 s. | They take 0.01 s. |
| BJ8 | A resize some seconds after a table loss has idle terminals probed, and a NAT that has forgotten them resets them. | All survive. |
| BJ9 | A resize within 3 s of a table loss holds new connections back for 30 s. | There is no wait. |

## What held

- EN15's case, with 2,000 answers written one by one, declined nothing in one run each without timestamps, with an MSS of 1,000 to 1,380, with 15% loss towards the issuer or 5% from it, and with round trips of 0.1 to 0.6 s (500 to 4,000 answers). The same held after a freeze, and with a table loss or a live upgrade of the daemon from 0.5.0 in the outage. Five runs with CUBIC on narrow links declined nothing.
- A new connection waited at most 3.1 s beside an idle, paused, half-closed or dead session, or one with half a message. That was tried with handlers and Streams after a restart, a table loss and a resize, and with handlers for each mix of old and new daemon and library. These runs timed the waits, and did not check the order.
- Thirty live dials from an outage held a newcomer back for at most 0.5 s.
- Idle terminals behind a rule that stood in for a forgetful NAT survived a table loss, a resize, an upgrade, and a restart before a resize or an upgrade, or after a resize.
- Eight crash loops of a Python handler reset no session. They included upgrades from 0.5.0 and rollbacks to it, with stops and with kills. The mended program served all three senders at once in six of them.

## Seen, and not counted as finds

- After wrong signs of a mended program, a really mended one that followed a kill waited 12.5 s in one run. In another, two of three senders still waited after 30 s. The manual describes that doubling. By the code, every start doubles the wait of every guilty event, even one that it did not try.
- An uncaught C++ exception on a terminal's message cost 18 deaths in 33 s, where 0.5.0 had two. BJ1 has that figure.
- After a table loss, an address's first new connection waited up to 3 s, where 0.5.0 had no wait.
- Terminals that had been active within 30 s were probed after a resize, and the stand-in NAT reset them. A real NAT would seldom forget a flow so soon.
- Four runs in which only one end of the link had an MTU of 576 ended in a reset, also under 0.5.0 and without a fault. They were taken as not staged, and the cause was not examined.

## Leads

- No other stack was run: lwIP, gVisor and libslirp are untried as issuers and as terminals, and so is a real NAT.
- AF1, AF2, AP2, BA1, LG6 to LG8, EN10, EN14 and EN17 were not exercised, and there was no long load with a checker. Nor were the 15 minutes waited out.
- An event that reaches 36 strikes through 24 hopeful tries would be given up untried by 0.5.0 after a rollback.
- A terminal that uploads steadily in long segments should show BJ2 for its own timer, and for its address's new connections, after any stall of 0.2 s.
- A sender that paces or corks can show an empty segment while it still has a backlog. The journal says so, and the manual does not.
