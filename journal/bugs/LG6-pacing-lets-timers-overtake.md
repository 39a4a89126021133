# LG6. A paced recovery lets a timer overtake its terminal's answer

Status: open

**Found by** an independent test of payment switches under load and faults at 0.5.0, by a model that had not written the product.

**How it shows.** In a paced recovery, a session's timer overtakes an answer that our zero window keeps in its terminal.
60 to 723 of 2,000 timers did.

**Cause.** By reading, the engine does not know that the pacer has the window shut.

**To try.** Use the cure of LG4.

**Test.** [`ledger/paced_recovery_lets_timers_overtake.py`](../../tests/finds/ledger/paced_recovery_lets_timers_overtake.py) shows it, and is expected to fail.

**Attempt.** [A cure](../experiments/peers-backlog/README.md) lets the peer's TCP show that its backlog has arrived. With it the script held in one run, but it breaks a test of unclaimed connections, so it is not in the product.
