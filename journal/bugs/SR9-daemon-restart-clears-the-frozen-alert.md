# SR9. A restart of the daemon clears `HoldfastGatewayFrozen`

Status: fixed

**Found by** an independent test of what the code assumes of other software at 0.5.0, by a model that had not written the product.

**How it shows.** A restart of the daemon clears `HoldfastGatewayFrozen` although the gateway is still frozen.
After 75 s all 50 terminals waited, and only a warning fired.

**Cause.** By reading, a frozen worker cannot ask the new daemon for a health page, so its series ends.

**Fix.** The alert also fires when `holdfast_disconnected_owners` has been above zero for 15 s.

**Test.** `test_a_frozen_gateway_shows_after_a_restart_of_the_daemon` in `tests/daemon/test_metrics.py`, and `alerts_test.yml`.
