# W8. A link-local terminal that dialled during an outage was never served

Status: fixed

An independent test of the protocol on the wire, by a model that had not written it, found it.

A connection that no owner had accepted has no ticket to give its interface, so its `bind` failed at
every attempt. The library now takes the interface from the session's entry, and puts it in the new
ticket.

`test_a_link_local_peer_that_dials_in_an_outage_is_served` in `tests/hosts/test_no_listener.py` shows
it. The fix costs nothing.
