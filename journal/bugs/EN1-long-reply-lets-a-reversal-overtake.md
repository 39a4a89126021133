# EN1. A reversal overtakes a payment that waits behind a long reply

Status: fixed

**Found by** an independent test of the engine at 0.5.0, by a model that had not written the product.

**How it shows.** A reversal on a new connection overtakes its payment if that waits behind a reply of 64 KiB or more.
With no fault on a link of 16 Mbit/s, 8 or 9 of 10 reversals ran first. After a stop of 1 s, all did.

**Cause.** `Slot::tell_others` calls input set aside as soon as a callback has used up `room()`, although the peer reads at full speed.

**Fix.** [The rule for waiting input](../waiting-input.md) makes a later connection wait for input behind a long reply.

**What was tried or rejected.** A further timer would end in the same silence, only later.

**Test.** `test_a_reversal_waits_for_a_payment_behind_a_long_reply` in `tests/order/test_limit.py`.

**Cost.** A terminal that sends a request and does not read its replies holds back its address's new connections, up to `order_limit`.
