# K18. A peer that the firewall rejects completes its handshake in an outage, and hangs

Status: open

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

`tests/known/test_hosts.py` has the test, which is expected to fail.
