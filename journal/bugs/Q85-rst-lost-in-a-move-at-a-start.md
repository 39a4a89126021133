# Q85. A RST was still dropped when a starting daemon moved the table

Status: fixed

**Found by** an independent test of the later fixes, by a model that had not written them.

**How it showed.** Terminals aborted 1,500 sessions while the daemon restarted with another `max_sessions`. In each of four rounds, 2 to 9 stayed live.

**Cause.** The fix of [A10](A10-reset-lost-in-resize.md) has the frozen filter report each RST among the old tables' notices, which a daemon that is starting never reads.

**Fix.** The second fix of A10 covers it: the new program reports each RST among the new tables' notices. So an upgrade from 0.3.0, whose filter reports none, should gain too. That was not run.

**Test.** The `restart` case of `test_a_rst_that_neither_generation_of_the_filter_takes_ends_its_session` in `tests/daemon/test_missed_segments.py`. Only its `reload` case was seen to fail without the fix.
With the fix, the finder's script left no session in four rounds.

**Cost.** None beyond A10's.
