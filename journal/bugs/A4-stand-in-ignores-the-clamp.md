# A4. A connection that opened in an outage ignored the host's MSS clamp

Status: fixed

An independent test of the protocol on the wire, by a model that had not written it, found that its
first large request hung on a path that drops such packets.

The filter makes that SYN-ACK after the host's rules have run, with an MSS of 1,220. It now notes the
least MSS of the service's real SYN-ACKs, and offers no more than that. Before it has seen one, as after
an upgrade in an outage, it offers 536.

`test_a_connection_that_opens_in_an_outage_keeps_to_the_hosts_clamp` in
`tests/hosts/test_host_changes.py` shows it. One narrow path lowers the MSS of all such connections, and
a clamp that no connection has met yet is still missed.
