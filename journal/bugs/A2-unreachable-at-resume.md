# A2. Idle peers that are unreachable at a restart are reset when the hold ends

Status: fixed

**Found by** an independent test of the core on unusual networks, by a model that had not written it.

**How it shows.** The route is withdrawn, the next hop is silent or the carrier is lost, for longer than the
hold time, and the gateway restarts at once meanwhile. Every session ends as `hold_expired`. With a freeze in
place of the restart, all survive.

**Cause.** A splice's SYN has to reach the egress hook, so it needs a route and a resolved neighbour. Failed
attempts do not prolong the hold.

**Fix.** An attempt leaves the session at least 20 s if the same owner has tried before and no SYN of those attempts has reached the filter. A RST could
not reach such a peer either. That goes on for at most 15 minutes, which is about as long as Linux retransmits. Attempts that fail for
other reasons, such as a rule that rejects the replayed SYN, still end with the hold, or those sessions would hang.

**Tests.** `test_an_idle_peer_that_was_unreachable_at_the_restart_is_served_later` in `tests/wire/test_unanswered.py`, and
`Crash.AttemptsThatCannotReachThePeerProlongTheHoldForAWhile` for the bound.

**Cost.** A terminal on the host's own link that is switched off at a restart stays held for 15 minutes, where it was one.

**Upstreams** were left out at first, because after a change of the host's address their attempts fail in the same way, and the application has to learn
that it must connect again. Since [Z1](Z1-lost-address-prolongs-the-hold.md) the filter tells those cases apart, so upstreams are treated alike.
`test_an_upstream_is_resumed_later` in `tests/hosts/test_unreachable_peers.py` failed without that. The application then cannot dial that upstream anew for up to 15
minutes, while there is no route to it. For connections that opened during the outage, see [Z4](Z4-new-connection-unreachable-at-resume.md).

**The 15 minutes** are a stated limit, after which promise 4 applies. Without one, a terminal that is gone for good would stay held for ever, since a held session has no keep-alives.
