# LG7. A slow disk lets time-outs overtake answers

Status: open

**Found by** an independent test of payment switches under load and faults at 0.5.0, by a model that had not written the product.

**How it shows.** With slow syncs, a rush lets time-outs overtake answers that wait in the upstream for our ACKs.
With syncs of 110 ms, up to 1,028 of 18,300 approved payments were reversed.

**Cause.** By reading, withheld ACKs fill the upstream's congestion window, which the engine does not count as a backlog.

**To try.** Use the cure of LG4.

**Test.** [`ledger/slow_disk_lets_time_outs_overtake.py`](../../tests/finds/ledger/slow_disk_lets_time_outs_overtake.py) shows it, and is expected to fail.

**Attempt.** [A cure](../experiments/peers-backlog/README.md) lets the peer's TCP show that its backlog has arrived. With it the script held in one run, but it breaks a test of unclaimed connections, so it is not in the product.
