# FL7. After an outage, a later connection's request was carried out first

Status: fixed

**Found by** a model that put a fleet of impatient terminals through an outage of 0.4.0.

**How it showed.** Of 2,000 terminals that hung up after 5 s and dialled again, 512 had a later request carried out before an earlier one.

**Cause.** The filter accepts connections during an outage, and they went to the workers in no order.

**Fix.** [A new connection's input waits](../order-of-connections.md) for the earlier connections of its address. The same trial now has none out of order.

**Test.** `tests/order/test_connections.py`. It covers handlers, steps and Streams, which were ordered later.

**Cost.** A few calls to the filter for each new connection. One slow request delays the new connections of its address.
