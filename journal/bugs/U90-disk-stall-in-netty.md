# U90. In Netty, a disk stall makes a read time-out close the terminals that wait for their replies

Status: partly fixed

**Found by** an independent test of the clients, by a model that had not written them.

**How it showed.** The store's syncs stalled for 5 s behind `ReadTimeoutHandler(3)`. Ten terminals were waiting for their replies, and all were closed as the stall ended.

**Cause.** No reply leaves before it is durable, so such terminals really are silent. Netty's timers run on the JVM's clock, and knew nothing of the stall.

**Fix.** It is that of [NT19](NT19-slow-step-taken-for-silence.md).

**What remains.** A sync counts as a stall only after 0.25 s, so a read time-out that is not well above that can still end in one.

**Test.** `test_an_idle_check_does_not_take_a_disk_stall_for_the_peers_silence` in `tests/java/test_netty_delays.py`. It has a time-out of 2 s. The earlier test, with one of 0.3 s, passed in 8 of 8 runs, and stays in `tests/java/test_netty_known.py` since a busy machine can fail it.

**Cost.** None.
