# D5. With two services on one port, a gateway joined the wrong one

Status: fixed

An independent test of the daemon and the host, by a model that had not written them, found it. Two
services of one user had one port on two addresses. A gateway that named no service joined the first,
never served its own terminals, and answered the other's in that one's outage.

The hello had only the port. It now has the address too (`OwnerOptions::address`, which a `Server` fills
in), and the daemon refuses one that could mean either service. A reload is refused if it would leave a
running owner's successor in that position. The address lies in the unused part of the empty name, so
the control protocol keeps its version, and 0.3.0's library and daemon work with the new ones.

`tests/daemon/test_listeners.py` shows it: `test_a_gateway_joins_the_service_that_has_its_address` and
the tests after it. The cost is that a bare `Owner` which gave only a shared port must now give its
address or its service.
