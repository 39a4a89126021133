# FR11. A pause of the virtual machine fires systemd's watchdog

Status: open

**Found by** an independent test of the packages and units under systemd at 0.5.0, by a model that had not written the product.

**How it shows.** A pause of the whole virtual machine gets the gateway or its standby killed by systemd's watchdog.
Five pauses of 3 s led to four or five kills. No session was lost.

**Cause.** By reading, the clock runs on through the pause, and systemd's timer of 1.5 s then races with the feeder.

**To try.** Lengthen `WatchdogSec`, since the library's own trigger and a standby act sooner anyway.

**Test.** [`field/paused_machine_kills_the_gateways.py`](../../tests/finds/field/paused_machine_kills_the_gateways.py) shows it, and is expected to fail.
