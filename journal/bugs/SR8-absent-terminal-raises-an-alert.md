# SR8. One unreachable terminal makes a sound restart raise a critical alert

Status: open

**Found by** an independent test of what the code assumes of other software at 0.5.0, by a model that had not written the product.

**How it shows.** One unreachable terminal on the gateway's link makes a sound restart raise `HoldfastSessionsHeld`.
The others were served after 0.1 s, but the recovery was still open after 25 s.

**Cause.** By reading, `holdfast_recovery_seconds` runs while any session is held, even one that the gateway keeps trying to resume.

**To try.** Alert on the age of the oldest session that nobody is resuming.

**Test.** [`sources/absent_terminal_raises_no_application.py`](../../tests/finds/sources/absent_terminal_raises_no_application.py) shows it, and is expected to fail.
