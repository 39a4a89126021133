# A2. Idle peers that are unreachable at a restart are reset when the hold ends

Status: open

**Found by** an independent test of the core on unusual networks, by a model that had not written it.

**How it shows.** The route is withdrawn, the next hop is silent or the carrier is lost, for longer than the
hold time, and the gateway restarts at once meanwhile. Every session ends as `hold_expired`. With a freeze in
place of the restart, all survive.

**Cause.** A splice's SYN has to reach the egress hook, so it needs a route and a resolved neighbour. Failed
attempts do not prolong the hold.

**To try.** Prolong the hold of a session for as long as an owner keeps trying to resume it.

**Test.** `test_an_idle_peer_that_was_unreachable_at_the_restart_is_served_later` in
`tests/known/test_endings.py`, which is expected to fail.
