# BP12. One terminal's steady upload makes all due rows of a program on steps up to 15 s late

Status: partly fixed

**Found by** an independent test of the order of events and of the wait for a peer's backlog, by a model that had not written them.

**Kind and promise.** A long wait in plain use, which has grown since 0.5.0. The manual says that "a row waits 5 s at most for a terminal", beside the wait for input that has arrived.

**How it shows.** One terminal sends lines of 1 kB as fast as it can, to a step that takes 1 ms. Another puts a row each second, which is due in 1 s. All 20 rows were 6 to 15 s late (3 of 3). In two of the runs none was marked, probably because of BP1.

**Control.** Without the upload they are on time. Under release 0.5.0 they were 0.5 to 5.0 s late (2 runs). With steps of 0.1 ms, this build was no worse than the release (one run each).

**Cause.** Each reopening of that window began a roll call, each call took its full 5 s, and a row could wait for two of them.

**Fix.** A terminal that has used up a call's time is not waited for again while it stays behind, unless there is a stall. Rows are marked meanwhile.

**What is left.** The rows were 0.8 to 6.0 s late in one run, against 0.5 to 5.0 s at release 0.5.0. They wait for the input that has arrived, and the first also for one call. The script allows less than 6 s.

**Test.** Only the long scripts cover it. The finder's script is `upload_delays_rows.py`.
