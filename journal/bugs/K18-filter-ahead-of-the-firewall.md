# K18. A peer that the firewall rejects completes its handshake in an outage, and hangs

Status: partly fixed

The manual admitted it, and an independent test of permissions and limits, by a model that had not
written them, reproduced it.

The RST of `reject with tcp reset` looks like that of a missing listener, so the filter answers in its
place. The splice then replays the peer's SYN, the rule rejects that too, and the attempts go on until
the hold ends with a reset. The application never sees the connection. The filter also sees an open
session's segments before any rule or `IP_MINTTL` does, which follows from its place on the interface.

Resetting a session with no commit and no output as soon as the host rejects its replayed SYN was built,
and undone: a rule that rejects SYNs only for a moment then cost sound sessions
([M1](M1-passing-rejection-resets-new-sessions.md)). No field of the two RSTs differs reliably in both
families. A last input rule could mark the SYNs that got through, but then a flush of the ruleset would
refuse every terminal.

**Fix.** TCP's RST copies the DSCP of the SYN, and that of `reject` has none. So a last input rule gives a DSCP to each SYN that lacks one, and a first output
rule tags a refusal that has none, which the filter then lets through. The tag is on the firewall's RST, so without the ruleset the filter answers every SYN, as before.

**Test.** `test_a_peer_that_the_firewall_rejects_is_refused_in_an_outage` in `tests/hosts/test_no_listener.py`, which failed without the fix.

**Cost.** Each packet that the host receives or sends meets one more chain, and leaves it at the first rule.

**Where that fails.** With `net.ipv4.tcp_reflect_tos`, a connection would keep that DSCP, so the rules are left out. A rule may also set the RST's priority. The peer then
still completes its handshake, and none of its bytes reaches the application. Since 0.5.0 the filter resets it once the host has rejected its replayed SYN for 20 s
in a row. This differs from the attempt that was undone in two ways. It spares every session that an application has seen, and it outwaits any rejection that is no longer than the promised outage.
`test_a_rejected_peer_that_got_through_is_reset_unserved_long_before_its_hold_ends` shows it, and `Rejection` in `tests/protocol/splice_test.cpp` shows the limits.

**Test of what is left.** [`left/rejected_peer_completes_its_handshake.py`](../../tests/finds/left/rejected_peer_completes_its_handshake.py) requires the refusal under `tcp_reflect_tos` too, and is expected to fail.
