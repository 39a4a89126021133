# SR5. `HoldfastSessionsHeld` can fire too late to save the sessions

Status: fixed

**Found by** an independent test of what the code assumes of other software at 0.5.0, by a model that had not written the product.

**How it shows.** With Prometheus's default evaluation interval, `HoldfastSessionsHeld` can stay quiet until the sessions have been reset.
The gateway died 5 s before an evaluation, and all 50 terminals were reset before any alert.

**Cause.** The rules' group has no `interval`, and the default of one minute equals the default hold time.

**Fix.** The rules are evaluated every 5 s, and the manual asks for a scrape every 10 s.

**Test.** Only `sources/held_alert_comes_after_the_hold.py` in `tests/finds/`, since `promtool` ignores a group's interval.
