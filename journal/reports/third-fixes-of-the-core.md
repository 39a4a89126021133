# The last changes to the filter and the daemon, and upgrades under load

An independent test, by a model that had not written the code, at f24f696 and then d3254d0. It ran on a busy machine, in network namespaces. I read the changes to the
filter, the protocol and the daemon since 6fc8108, and looked for ordinary use that they had made worse. Causes were read in the code, and no cure was built.
I saw no wrong byte and no doubled payment. The only early ACK was that of Z22.

## Z21 and Z22. A standby link is left without the filter

Since the fix of D2, `may_leave` leaves a link bare while it stands on another link, is down and has no address. It does so even if the operator has named that link in
`interfaces`. The manual advises naming the VLAN, and its parent then has no filter either. I used a macvlan that existed when the daemon started, killed the daemon,
brought the link up and moved the route to it.

- **Z21.** None of three open sessions got a reply within 3 s, in two runs. 6fc8108 and 0.3.0 served all three, and so did the new code with its daemon running. With the default
  `interfaces` the parent's filter serves the macvlan, and nothing shows. The script is `standby_link.py`.
- **Z22.** With the ruleset flushed as well, 100 uncommitted bytes were acknowledged, in two runs. None were at 6fc8108, or without the flush. The gateway shared the daemon's control group
  outside the first network namespace, so it lacked the guard of D4. This widens what is left of D4 from new uplinks to a link that was configured from the start.
  The script is `standby_link_early_ack.py`.

A cure to try is never to defer a link that `interfaces` names.

## Z23. With the daemon away, an abort locks a terminal out of its port

Since the fix of K19, a RST at the end of uncommitted input is in doubt until the peer answers a challenge ACK, or the daemon's ticks have sent eight probes. My firewall forgot the connection
at the RST, and passed only a SYN-ACK in answer to a SYN. A terminal aborted during a pause of 0.3 s and dialled again from its fixed port. With no daemon it had not connected after 30 s,
in two runs, although the gateway was running. With the daemon it was served after 3.1 s, and with 6fc8108 or 0.3.0 after 0.01 s. Linux's conntrack with its usual settings showed no delay.
The journal admits that such an abort needs the daemon, but not that the redial is shut out. The script is `abort_without_daemon.py`.

## Z20. Q23 remains on a host with a second default route

The service link goes down and loses its address, the gateway restarts, and the link returns after the hold time. If the host has a management link with a default route, the probe that
tests for a way out leaves there, although that link does not lead to the terminals. `made_out` counts any interface, so the hold is not prolonged. All five idle terminals were reset as
`hold_expired`, in two runs over IPv6 and one over IPv4. They survived without that route, or without the restart. 6fc8108 resets them too. The script is `second_nic.py`.

## What held

I used an earlier tester's load and checkers, with about 1,500 open sessions of many kinds.

- Three runs took a loaded host from an older build to the new one and back (`record/upgrade.py`). One began at 6fc8108 and two at 0.3.0. Daemon and gateway changed one at a time, so each
  met the other's older and newer version. The daemon also changed during outages and just after table losses. The runs had 47,174 sessions and 249,723 judged ACKs, and lost no session that had had a reply.
- Four more runs had 56,834 sessions and 326,451 judged ACKs. Their faults were kills, freezes, takeovers, table losses, a resize, slow disks, destroyed sockets and an absent daemon.
  One had 1% loss with duplication and reordering.
- In an outage, 60 kinds of dial were all accepted and later served: with ECN, several DSCPs or IP options, in both families and over loopback, with and without a stateful firewall.
  The DSCP that the fix of K18 gives to SYNs never reached the router.
- With a hold of 20 s, unreachable terminals survived outages of 18.1 and 19.4 s.
- The filter's count of sessions (Q10) returned to zero after kills, table losses, a restart of the daemon and a hand-over, with up to 1,500 sessions.

The checkers also named these.

- Each upgrade run reset 213 to 232 connections that had opened in an outage and had no version when the table was lost, which is K41. The checker called 54 of them breaches in one run. The four that it printed
  had died before a slow `drop-state` returned, which its allowance does not expect.
- When the daemon changed during an outage, 22 to 44 retransmissions at one instant drew no answer, in each of the three runs. That fits the 20 to 45 ms for which the table is frozen. An earlier test
  saw the same at a resize. No session was lost by it. The late answers of K36 cover a refill, but for a frozen table only a RST.
- Six waits of 3.3 to 5.3 s came in the run with loss. In the four that I traced, the link had dropped the terminal's segment.
- Five times `on_close` did not say `finished` after a clean close by a terminal that redials from its port. An earlier test saw that too.

A first run from 0.3.0 was void, because I had given the new library to a gateway that was linked with the old one.

## Leads that I had no time for

- A tunnel or xfrm interface that is bound to a device has a parent too. If so, Z21 should need no `interfaces` setting there, since the parent's filter cannot see inside. This kernel has neither.
- The fix of K18 changes an IPv6 SYN's traffic class in the input hook. On a card that reports a complete checksum, the kernel may log a checksum fault. I did not try it.
- A routing rule for DSCP CS1 may divert the refusal, and so the SYN-ACK of an outage. The `ip` at hand could not make such a rule.
- I ran no virtual machine, so I did not test the guard on control groups (Q21, Q22, Q26, D4), the neighbour table (A12) or the packaged unit. G12, G13, K22, K42, V33 and the new `hf_starting` I only read.
