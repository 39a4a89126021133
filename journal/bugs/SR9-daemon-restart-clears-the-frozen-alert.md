# SR9. A restart of the daemon clears `HoldfastGatewayFrozen`

Status: open

**Found by** an independent test of what the code assumes of other software at 0.5.0, by a model that had not written the product.

**How it shows.** A restart of the daemon clears `HoldfastGatewayFrozen` although the gateway is still frozen.
After 75 s all 50 terminals waited, and only a warning fired.

**Cause.** By reading, a frozen worker cannot ask the new daemon for a health page, so its series ends.

**To try.** Count an owner that has not reconnected as silent since the daemon's start.

**Test.** [`sources/daemon_restart_silences_frozen_alert.py`](../../tests/finds/sources/daemon_restart_silences_frozen_alert.py) shows it, and is expected to fail.
