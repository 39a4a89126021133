# CF2. A reversal passes a payment that the path has lost, with no mark

Status: open

**Found by** [an independent check of a record](../reports/record-check-of-0.6.0.md), by a model that had not written the code. [Another](../reports/core-eighth-test.md) had seen it too.

**How it shows.** While a link is cut or lossy, a terminal pays, gives up, dials again and reverses. The reversal is handled first, and has no mark. Twelve runs of the ledger's load had 13 such overtakings that its checker failed, and 103 that it excused. The same seeds have them at ef6499bb.

**Cause.** The payment reached the host only after the redial had opened. Order covers input that this host has, or that its own late ACK or shut window has kept back. Plain TCP reorders these too.

**What could be done.** If nothing of the payment has arrived, only a probe of each of the address's connections at every dial could show it, and a NAT may answer such a probe with a RST. If a later segment has shown the hole, the redial could be marked. Neither has been tried.
The example switches that take reversals from terminals keep one that finds no payment, and refuse that payment later, which also covers this case. The manual leads with that rule.

**Test.** `lost_segment_lets_reversal_overtake.py` runs the load with seed 88107, and is expected to fail.
