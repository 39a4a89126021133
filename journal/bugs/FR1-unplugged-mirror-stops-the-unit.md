# FR1. systemd stops the gateway when its mirror's disk disappears

Status: open

**Found by** an independent test of the packages and units under systemd at 0.5.0, by a model that had not written the product.

**How it shows.** If the mirror's disk drops off its bus, systemd stops the gateway and its standby, and every session is reset.
The workers left the copy out, and systemd stopped the unit 4 ms later. Nothing restarted it, and all 20 terminals were reset.

**Cause.** `StateDirectory=` implies `RequiresMountsFor=`, and `Restart=always` does not undo a stop. Without that line, all were served.

**To try.** Order the units after both mounts without requiring either, and make the directories at installation. Check the manual's advice and the Kubernetes init container for the same mistake.

**Test.** [`field/unplugged_mirror_stops_the_gateway.py`](../../tests/finds/field/unplugged_mirror_stops_the_gateway.py) shows it, and is expected to fail.
