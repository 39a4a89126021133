# A8. A frozen gateway kept the upstream connection that it was dialling

Status: fixed

An independent test of the protocol on the wire, by a model that had not written it, found that the
successor dialled a second one, which an upstream that serves one at a time never answered.

No entry says which process has dialled until the connection is claimed, and fencing destroyed only
listeners. The daemon now remembers the sockets that it has marked for each owner. When it fences one,
it destroys those that are connecting or unclaimed, so that the session is held and offered as after a
kill. Letting an unclaimed outbound session go to anyone after 3 s was rejected, since that would take
it from a live owner that is only slow.

`test_a_frozen_owners_unclaimed_upstream_goes_to_its_successor` in `tests/daemon/test_upkeep.py` shows
it. A takeover lists the sockets once for each upstream port. A daemon that has restarted since the dial
does not know the socket.
