# Z80. The daemon cut off all loopback traffic if that device had a link-layer address

Status: fixed

**Found by** an independent test of the fixes, by a model that had not written them. It was a regression from the fix of [Q84](Q84-loopback-neighbour-is-evicted.md), and no release has it.

**How it showed.** After `ip link set lo address 02:00:00:00:00:99`, the daemon failed its self-test, and no program on the host could reach 127.0.0.1 or ::1, even once the daemon had gone.

**Cause.** The permanent neighbour entries had an address of zero, so each frame seemed to be for another host.

**Fix.** The daemon gives no address, and the kernel keeps the device's own.

**Test.** `test_a_loopback_device_with_a_link_layer_address` in `tests/hosts/test_set_ups.py`, which failed without the fix.

**Cost.** None.
