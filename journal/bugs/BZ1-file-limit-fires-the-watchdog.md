# BZ1. At its limit on open files, a Stream program is killed every 2 s by the shipped unit

Status: fixed

**Found by** an independent test of the operator's tools, units, packages and alerts at ef6499bb, by a model that had not written them.

**Kind and promise.** A crash loop of a sound gateway. The manual says that the watchdog replaces only a frozen process, and the library is meant to serve on at the limit, where `accept()` gives `too_few_files`. The fix of FR13 brought it.

**How it shows.** The Redis example runs under `gateway.service` and real systemd, with `LimitNOFILE=100`, and 120 clients dial. The watchdog fired 8 times in 20 s in one run, and 18 times in 45 s in another. Each successor resumes the sessions, takes the waiting connections and is at the limit again, so the loop lasts as long as the clients stay.
The first 40 clients were still answered between the kills, and none of them was reset. With a plain socket in systemd's place, a program at the limit sent no notice in 4 s, against 22 below it (two runs each).
The shipped limit is 524,288, so in practice it takes a lower one, or a leak of descriptors.

**Control.** With `WatchdogSec=0` the program is never restarted, and answers all 40 (one run). 0.5.0 has no such thread.

**Cause.** `feed()` in `src/watch/systemd_feeder.cpp` calls `sd_notify()`, which opens a new socket for each notice. That fails with `EMFILE`, and the result is ignored. A server on handlers keeps 64 descriptors free, and a Stream program keeps none.

**Script.** `file_limit_fires_the_watchdog.py` in `tests/finds/field`.

**Fix.** The feeder opens one spare socket when it starts, and sends through that whenever `sd_notify()` fails.

**Test.** `test_a_program_at_its_limit_on_open_files_still_feeds_systemd` in `tests/server/test_watchdog.py`.

**Cost.** A process under a watchdog has one more descriptor.
