# CL6. The PostgreSQL example lets a redial overtake a request

Status: open

**Found by** an independent test of Streams, Python and the examples at 0.5.0, by a model that had not written the product.

**How it shows.** While its upstream is away, the PostgreSQL example lets a redial's request overtake the earlier one.
After 3 s without the upstream, the order was wrong for 14 to 17 of 40 terminals.

**Cause.** By reading, `Relay::serve_terminal` looks with `input()` and leaves a whole request, which the library then takes for incomplete. It also never reads `undelivered()`.

**To try.** Use `message()` with a framing.

**Test.** [`clients/postgres_gateway_reorders_redials.py`](../../tests/finds/clients/postgres_gateway_reorders_redials.py) shows it, and is expected to fail.
