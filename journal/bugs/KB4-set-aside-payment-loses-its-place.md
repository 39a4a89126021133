# KB4. A payment that is paused or set aside loses its place

Status: open

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. An independent test then reproduced it.

**How it shows.** A payment that is paused or set aside, as in a database outage, can run after its reversal.
After an outage of 40 s, two or three of 20 did. After a release that crashed on payments, all five did.

**Cause.** Such input holds nobody back, by choice, to shorten AA3.

**To try.** Wait for it by default. When a wait ends unfinished, mark both the event that goes ahead and the late input.

**What is unsound.** No delay cures both this and AA3, since the host cannot tell a redial from a neighbour behind the same NAT.

**Test.** [`again/set_aside_payment_follows_reversal.py`](../../tests/finds/again/set_aside_payment_follows_reversal.py) shows it, and is expected to fail.
