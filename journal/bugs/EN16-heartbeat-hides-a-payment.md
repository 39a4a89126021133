# EN16. A heartbeat lets a reversal overtake its payment

Status: open

**Found by** an independent test of the engine at 0.5.0, by a model that had not written the product.

**How it shows.** A reversal overtakes its payment if a heartbeat earlier in the same outage kept that payment in the terminal.
All ten did, after kills, freezes and stalls alike.

**Cause.** By reading, a new connection waits only for the input that had arrived.

**To try.** Hold it until the earlier peer has shown that it has nothing more.

**Test.** [`engine/reversal_overtakes_payment_behind_heartbeat.py`](../../tests/finds/engine/reversal_overtakes_payment_behind_heartbeat.py) shows it, and is expected to fail.

**Attempt.** [A cure](../experiments/peers-backlog/README.md) lets the peer's TCP show that its backlog has arrived. With it the script held in one run, but it breaks a test of unclaimed connections, so it is not in the product.
