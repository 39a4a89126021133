# SR5. `HoldfastSessionsHeld` can fire too late to save the sessions

Status: open

**Found by** an independent test of what the code assumes of other software at 0.5.0, by a model that had not written the product.

**How it shows.** With Prometheus's default evaluation interval, `HoldfastSessionsHeld` can stay quiet until the sessions have been reset.
The gateway died 5 s before an evaluation, and all 50 terminals were reset before any alert.

**Cause.** The rules' group has no `interval`, and the default of one minute equals the default hold time.

**To try.** Give the group an interval of 5 s, and ask for a scrape every 10 s.

**Test.** [`sources/held_alert_comes_after_the_hold.py`](../../tests/finds/sources/held_alert_comes_after_the_hold.py) shows it, and is expected to fail.
