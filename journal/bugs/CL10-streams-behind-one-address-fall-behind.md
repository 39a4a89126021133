# CL10. A Stream program serves one new connection of an address in each transaction

Status: open

**Found by** an independent test of Streams, Python and the examples at 0.5.0, by a model that had not written the product.

**How it shows.** A Stream program serves only one new connection from an address in each transaction, so a busy NAT or balancer falls behind.
At 100 connections a second and 20 ms a transaction, over 2,100 of 3,000 requests had no answer in 10 s. Release 0.4.0 answered in 0.03 s.

**Cause.** `StreamOrder::may_read` keeps the order of an address's connections, by design. This widens AA3.

**To try.** Let a service turn the order off, for all or for listed addresses.

**Test.** [`clients/streams_behind_one_address_fall_behind.py`](../../tests/finds/clients/streams_behind_one_address_fall_behind.py) shows it, and is expected to fail.
