# K18. A peer that the firewall rejects completed its handshake in an outage, and hung

Status: partly fixed

The manual admitted it, and an independent test of permissions and limits, by a model that had not
written them, reproduced it.

The RST of `reject with tcp reset` looks like that of a missing listener, so the filter answers in its
place. The splice then replayed the peer's SYN, the rule rejected that too, and the attempts went on
until the hold ended. The filter now resets a session that has had no commit and no output as soon as
the host rejects its replayed SYN. The application never sees it.
`test_a_peer_that_the_firewall_rejects_is_reset_and_never_served` in `tests/hosts/test_no_listener.py`
shows it.

The handshake still completes. No field of the two RSTs differs reliably in both families. A last input
rule could mark the SYNs that got through, but then a flush of the ruleset would refuse every terminal.
The filter also still sees an open session's segments before any rule or `IP_MINTTL` does, which follows
from its place on the interface.
