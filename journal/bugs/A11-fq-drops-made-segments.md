# A11. With the fq queueing discipline, the filter's own segments are dropped

Status: fixed

**Found by** an independent test of the core under load, by a model that had not written it.

**How it showed.** The interface had `fq`, as is usual with BBR, and some program had a socket with `SO_TIMESTAMP`. An upload hung with no fault, and every terminal with keep-alives died in an 8 s outage.

**Cause.** A segment that the filter makes passes the loopback device's input, where the kernel then stamps it with the date. `fq` reads that field as a departure time on the monotonic clock, and drops a packet that
lies beyond its horizon. The build machine's kernel has no `fq`, so no test had met it.

**Fix.** The filter clears the field as it hands the segment to the host.

**Test.** `tests/qemu/test_queueing.py`, on Linux 6.12.

**Cost.** None.
