# AF2. A dial is refused while gateway and daemon both restart

Status: fixed

**How it showed.** In two trials of the audit, one new connection got `ECONNREFUSED` although sessions were held. A loop that dialled about 500 times a second, with the gateway down, met 19 refusals in 81 restarts
of the daemon. `strace` put each of three refusals inside the transaction that replaces the nftables table.

**Cause.** A rule tells TCP's refusal of a SYN from a firewall's by the RST's DSCP, and then takes that DSCP off. While a table is replaced, a packet can evidently meet the old chain and the new. The second
found no DSCP, and took the RST for a firewall's, which the filter lets out. The first suspects, the daemon's maps and the change of hooks, were innocent.

**Fix.** The first chain notes its verdict in the packet's priority, and the second heeds it. The same loop then met no refusal in 75 restarts. The rules of 0.4.0 lack this, so the moment of an upgrade from it can still refuse a dial.

**Test.** `test_two_copies_of_the_rules_refuse_only_whom_the_firewall_rejects` in `tests/hosts/test_no_listener.py` doubles the chains. Both cases failed before the fix.
