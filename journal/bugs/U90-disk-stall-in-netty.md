# U90. In Netty, a disk stall makes a read time-out close the terminals that wait for their replies

Status: open

**Found by** an independent test of the clients, by a model that had not written them.

**How it shows.** The store's syncs stalled for 5 s behind `ReadTimeoutHandler(3)`. Ten terminals were waiting for their replies, and all were closed as the stall ended.

**Cause.** No reply leaves before it is durable, so such terminals really are silent. The library's own timers allow for that since [R3](R3-timers-in-a-disk-stall.md), but Netty's run on the JVM's clock.

**Why it is open.** No fix was tried. Steps would have to tell the channel when output last left, and `IdleStateHandler` has no way to be given that time.
A time-out in a row with a due time allows for a stall. Otherwise, set the time-out above the longest stall that the sessions should survive.

**Test.** `test_an_idle_check_does_not_take_a_disk_stall_for_the_peers_silence` in `tests/java/test_netty_known.py`, as an expected failure.
