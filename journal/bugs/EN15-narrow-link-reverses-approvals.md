# EN15. Time-outs overtake a backlog on a narrow or long link

Status: open

**Found by** an independent test of the engine at 0.5.0, by a model that had not written the product.

**How it shows.** After a crash, time-outs overtake timely answers that wait in an upstream behind a narrow or long link.
At 2 Mbit/s, over 3,500 of 6,000 approved payments were reversed.

**Cause.** `PeerBacklog` guesses the backlog's end from the size and spacing of reads.

**To try.** Let only the peer's own segments show that it has run dry.

**What is unsound.** Scaling the guess by the round trip is still a guess.

**Test.** [`engine/narrow_issuer_link_reverses_approvals.py`](../../tests/finds/engine/narrow_issuer_link_reverses_approvals.py) shows it, and is expected to fail.

**Attempt.** [A cure](../experiments/peers-backlog/README.md) lets the peer's TCP show that its backlog has arrived. With it the script held in one run, but it breaks a test of unclaimed connections, so it is not in the product.
