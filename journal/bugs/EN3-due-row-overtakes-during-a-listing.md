# EN3. A due row overtakes an answer while another step lists rows

Status: open

**Found by** an independent test of the engine at 0.5.0, by a model that had not written the product.

**How it shows.** While one step lists many rows, a time-out can overtake an upstream's timely answer.
13 to 30 of 1,500 answered payments were declined.

**Cause.** The loop polls, waits for the steps' lock, and only then reads the clock.

**To try.** Ask for waiting input after the clock is read, just before a deadline fires.

**Test.** [`engine/time_out_overtakes_answer_during_rows.py`](../../tests/finds/engine/time_out_overtakes_answer_during_rows.py) shows it, and is expected to fail.

**Attempt.** [A cure](../experiments/peers-backlog/README.md) lets the peer's TCP show that its backlog has arrived. With it the script held in one run, but it breaks a test of unclaimed connections, so it is not in the product.
