# Y22. A database that refused every COMMIT cost innocent streams a minute, and then their sessions

Status: fixed

**Found by** an independent test of the fixes, by a model that had not written them.

**How it showed.** A program exited at each failed COMMIT and was restarted. Four ordinary requests were answered 50 s after the database was back. In an
outage of 95 s, one terminal was reset.

**Cause.** The fix of [C6](C6-poison-never-blamed.md) set all four aside, so none could make progress for the others. After a minute each had its last try,
which counted although nothing had shown that the database worked. Its test had stopped one death short of that.

**Fix.** A last try now comes only after another stream has saved something. Until then a stream that is set aside has tries that do not count: after
0.5 to 1.5 s if the process has other suspects, and otherwise after 10 s, so that a process with one bad message lives long enough to serve others.

**Test.** `test_a_database_that_stays_down_costs_no_session_and_no_wait_after_it` in `tests/python/test_blame.py` failed before.

**Cost.** A bad message on a server with no other traffic ends the process every 10 s until some comes. After such an outage, a lone request can wait
10 s, and one of a batch 5 s.
