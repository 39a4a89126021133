# CL3. A reversal overtakes a payment that is stored in a Stream's row

Status: open

**Found by** an independent test of Streams, Python and the examples at 0.5.0, by a model that had not written the product.

**How it shows.** A reversal overtakes a Stream's stored payment after `roll_back()`, or if the program looks at the input as it starts.
The books had heartbeat, reversal and payment, in that order. The manual tells C and Python programs to take that look.

**Cause.** `Unconsumed::end_turn` takes any earlier look at the same offset to mean that the program has left the input as incomplete, so the debt is withdrawn.

**To try.** Forget the look at a roll-back and at a resume, and keep the debt until consumed input is confirmed.

**Test.** [`clients/stream_reversal_overtakes_stored_payment.py`](../../tests/finds/clients/stream_reversal_overtakes_stored_payment.py) shows it, and is expected to fail.
