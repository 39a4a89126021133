# EN1. A reversal overtakes a payment that waits behind a long reply

Status: open

**Found by** an independent test of the engine at 0.5.0, by a model that had not written the product.

**How it shows.** A reversal on a new connection overtakes its payment if that waits behind a reply of 64 KiB or more.
With no fault on a link of 16 Mbit/s, 8 or 9 of 10 reversals ran first. After a stop of 1 s, all did.

**Cause.** `Slot::tell_others` calls input set aside as soon as a callback has used up `room()`, although the peer reads at full speed.

**To try.** Let order wait for such input too. Where a wait must end unfinished, mark the event that goes ahead.

**What is unsound.** A further timer ends in the same silence, only later.

**Test.** [`engine/long_reply_lets_reversal_overtake.py`](../../tests/finds/engine/long_reply_lets_reversal_overtake.py) shows it, and is expected to fail.
