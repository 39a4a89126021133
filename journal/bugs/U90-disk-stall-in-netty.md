# U90. In Netty, a disk stall makes a read time-out close the terminals that wait for their replies

Status: fixed

**Found by** an independent test of the clients, by a model that had not written them.

**How it showed.** The store's syncs stalled for 5 s behind `ReadTimeoutHandler(3)`. Ten terminals were waiting for their replies, and all were closed as the stall ended.

**Cause.** No reply leaves before it is durable, so such terminals really are silent. Netty's timers run on the JVM's clock, and knew nothing of the stall.

**Fix.** It is that of [NT19](NT19-slow-step-taken-for-silence.md).

**Test.** `test_an_idle_check_does_not_take_a_disk_stall_for_the_peers_silence` in `tests/java/test_netty_delays.py`. It was an expected failure with a time-out of 0.3 s. A sync counts as a stall only after 0.25 s, so the test now has a time-out of 2 s, in a stall of twice that.

**Cost.** None.
