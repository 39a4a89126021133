# FR6. A standby did not replace a keyed worker whose control group was frozen

Status: fixed

**Found by** an independent test of the packages and units under systemd at 0.5.0, by a model that had not written the product.

**How it showed.** The standby took three of four stores, and 8 to 12 of 40 terminals still waited after 25 s.

**Cause.** A key makes the process non-dumpable, which hides its `wchan` from its own user. The watchdog then took it to be asleep inside the library, and did not count that time.

**Fix.** Each store has a thread that does nothing but tick in the lease. If neither it nor the loop has moved for the limit, and it is not seen to wait for a
processor or a disk, the process is frozen. A supervisor has no such thread, since it forks, and now says when it sleeps.

**What lost.** Reading `cgroup.events` would leave SR3, and a standby in another container.

**The same test found** that a standby's watchdog for its rival's supervisor added an uninitialized time to the limit.

**Tests.** `tests/watch/watchdog_test.cpp`.

**Cost.** One more thread for each store, which wakes four times in each `hang_limit`.
