# Q1. A host without timestamps agrees SACK, and uploads stall

Status: fixed

**Found by** an independent test of the fixes, by a model that had not written them.

**How it showed.** With `net.ipv4.tcp_timestamps=0` on the host and no fault, three to seven of eight uploads of 1 MB at 3% loss had not
finished after 25 s. With 0.3.0 all took under 4.5 s.

**Cause.** The fix of [M4](M4-sack-without-timestamps.md) looked only at the peer's SYN. That offered timestamps, and the host's SYN-ACK then left them out.

**Fix.** Each sweep tells the filter whether the host has timestamps off, and the filter then strikes SACK from the SYN. Striking it from the
SYN-ACK would need no daemon, but the socket would go on waiting for blocks, and downloads would suffer in the uploads' place.

**Test.** `test_sack_is_not_agreed_by_a_host_without_timestamps` in `tests/wire/test_options.py`. With the fix taken out it failed three runs of three.

**Cost.** None. If the setting is changed while the daemon runs, it counts from the next sweep, which comes within 10 s on most hosts.
