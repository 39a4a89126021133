# CL10. A Stream program serves one new connection of an address in each transaction

Status: partly fixed

**Found by** an independent test of Streams, Python and the examples at 0.5.0, by a model that had not written the product.

**How it shows.** A Stream program serves only one new connection from an address in each transaction, so a busy NAT or balancer falls behind.
At 100 connections a second and 20 ms a transaction, over 2,100 of 3,000 requests had no answer in 10 s. Release 0.4.0 answered in 0.03 s.

**Cause.** A new connection waits until its address's earlier input has been consumed and confirmed, and a confirmation takes a transaction. This widens AA3.

**What failed.** [Giving out the turns within one transaction](../experiments/turns-in-one-transaction/README.md) served no more connections, and let a reversal overtake its payment.

**Fix.** `Stream::set_order_limit()` bounds the wait, and what then goes ahead is marked. With a limit of 100 ms, all 3,000 requests were answered within 3 s, and the median took 0.15 s, in one run.

**What is left.** A program that sets no limit still serves one such connection in each transaction. This host cannot tell a redial from a neighbour, and a right answer comes before a quick one.

**Test.** `test_a_paused_stream_holds_its_address_only_until_the_limit` in `tests/order/test_limit.py` covers the limit.
[`clients/streams_behind_one_address_fall_behind.py`](../../tests/finds/clients/streams_behind_one_address_fall_behind.py) still fails without one.
