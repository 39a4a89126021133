# BX6. A table loss under a frozen gateway lets its own keep-alives reset live terminals

Status: partly fixed

**Found by** an independent test of the core, by a model that had not written it.

**Kind and promise.** Lost sessions after two faults at once. Promise 3 covers an application that returns within 20 s, and its exception needs the daemon to be down too. Keep-alives are among the documented socket options.
An earlier test named this as a lead from reading.

**How it shows.** A program on steps has keep-alives of 5 s, 1 s and three tries. It is stopped for 12 s, and the table is lost just after that begins. The daemon runs throughout, and the terminals are idle and would answer every probe.
All ten were reset, in 3 of 3 runs. Their closed steps said `timed_out` or `gone`. A lone `Steps` or `Server` has no supervisor to end such a freeze.

**Control.** All ten are served if the table is kept, if the program is not stopped, or if it is killed and stays away for as long (1 run each).

**Release 0.5.0.** It does the same (1 run).

**Cause.** `local::decide()` absorbs every segment of a socket whose entry is refilled, until its owner adopts it. A frozen owner cannot, so the socket's keep-alives go unanswered and the kernel times it out. `StreamCore::socket_failed()` then takes that for a dead peer and ends the session, where it could have resumed it.

**Script.** `table_loss_in_a_freeze_times_sessions_out.py`.

**Fix.** When a socket fails, the library already asks the filter about its session. The answer now says whether the entry is still refilled. If so, or if the filter no longer knows the owner, the time-out says nothing of the peer, and the session is resumed.

**What is left.** A race at the thaw can still reset such a session, as `aborted`. A test with one terminal was reset in 2 of about 60 runs on an overloaded machine, both after a freeze that began 4 s before the table loss. Without the fix it was reset in both of two runs. The race has not been traced.

**Test.** In the script all ten terminals were served (one run). `test_a_socket_that_times_out_before_its_adoption_is_resumed` is expected to fail when it meets that race, and otherwise passes. In 76 runs under `.ci/repeat` it met it three times.

**Cost.** A peer that had really gone just then is found out by its next socket.
