# BZ5. With one terminal switched off, a second short restart raises a critical alert

Status: fixed

**Found by** an independent test of the operator's tools, units, packages and alerts at ef6499bb, by a model that had not written them.

**Kind and promise.** A false alarm. `HoldfastSessionsHeld` says that sessions "have been held for over 10 s", and the changelog that an unreachable terminal or one hand-over no longer raises a critical alert.

**How it shows.** One of 51 terminals is switched off, and the gateway is restarted, which raises nothing. It is restarted again 15 s later, and is away for 6 or 7 s. A real Prometheus with the shipped rules fired the alert in 3 of 3 runs.
By reading, an outage of any length does so if an evaluation sees it, for as long as the absent terminal is held.

**Control.** With that terminal on, nothing fires (one run). At 0.5.0 the first restart already raised the alert.

**Cause.** The absent terminal keeps the first recovery open, so `holdfast_recovery_seconds` is over 10 from then on. The rule joins that to the present number of unattended sessions, whatever their age.

**Script.** `absent_terminal_raises_held_alert.py` in `tests/finds/tools`.

**Fix.** The rule also requires that the sessions were held 10 s earlier. `for: 10s` would have delayed the alert for every real outage, and this does not.

**Test.** The last case of `tests/daemon/alerts_test.yml`.

**Cost.** None.
