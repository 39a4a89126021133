# CL6. The PostgreSQL example lets a redial overtake a request

Status: fixed

**Found by** an independent test of Streams, Python and the examples at 0.5.0, by a model that had not written the product.

**How it showed.** While its upstream is away, the PostgreSQL example lets a redial's request overtake the earlier one.
After 3 s without the upstream, the order was wrong for 14 to 17 of 40 terminals.

**Cause.** The relay looked with `input()` and left a whole request, which the library takes for an incomplete one. It also dropped the requests that were waiting when a connection was reset.

**Fix.** It now uses `message()`, and keeps such requests in the table `undelivered`. Two links can still reorder a payment and its reversal. So the example issuer and the switch on steps keep a reversal that finds no payment, and decline that payment later.

**Test.** `test_no_redial_overtakes_a_request_that_waits_for_the_upstream` and `test_a_request_that_waits_when_its_connection_is_reset_is_kept` in `tests/examples/test_postgres_sessions.py`. The reversals are in `tests/steps/test_switch.py` and `tests/java/test_switch.py`.

**Cost.** The example's database needs one more table.
