# G1. One service's dead terminals held another's recovery to a sixteenth of its rate

Status: fixed

An independent test of permissions and limits, by a model that had not written them, found it. While one
service was down with silent terminals, another's 2,000 terminals waited 42 s for their second replies.

The pacer kept the panel of the first outage, all of whose members were dead, and took their silence for
a stalled link. Each service now has a panel of its own. Only the panels of services that have sessions
in the queue steer the rate, only those services count towards its first value, and a panel is drawn
again when the held sessions are mostly others than its members.

`Pacer.TheDeadPeersOfAnotherServiceHoldUpNobody` in `tests/daemon/pacer_test.cpp` shows it. There is
still one meter for the host, so one service's backlog turns pacing on for another's small recovery too,
at 2,000 packets a second or more.
