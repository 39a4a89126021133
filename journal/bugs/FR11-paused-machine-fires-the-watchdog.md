# FR11. A pause of the virtual machine fires systemd's watchdog

Status: partly fixed

**Found by** an independent test of the packages and units under systemd at 0.5.0, by a model that had not written the product.

**How it shows.** A pause of the whole virtual machine gets the gateway or its standby killed by systemd's watchdog.
Five pauses of 3 s led to four or five kills. No session was lost.

**Cause.** By reading, the clock runs on through the pause, and systemd's timer of 1.5 s then races with the feeder.

**Fix.** The unit for a pair has a `WatchdogSec` of 10 s. Its standby replaces a frozen instance within 2 s anyway, and the library still fires the watchdog at once for a hang.

**What is left, and why.** A longer pause still does it, and so does a pause of 1.5 s under the unit for a lone gateway. Only that timer replaces a lone gateway that is frozen, and systemd cannot tell a
clock that ran on through a pause from a process that was silent. It costs a restart, and no session.

**Test.** [`field/paused_machine_kills_the_gateways.py`](../../tests/finds/field/paused_machine_kills_the_gateways.py) now has no kill in five pauses. The gate's guests' clocks stop with them, so `test_a_short_pause_of_the_machine_fires_no_watchdog_of_a_pair` in `tests/install/test_units.py` checks only the setting.

**Cost.** After a freeze, the pair is without a standby for 10 s instead of 1.5 s.
