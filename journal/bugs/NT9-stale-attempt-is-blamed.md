# NT9. A step that had lost its race was blamed for the exception that followed

Status: fixed

**Found by** an independent test of the Netty channel, by a model that had not written it.

**How it showed.** A sale read an index row and then the row that it named, while another step replaced both. It threw at the missing row, and its
session was reset.

**Cause.** A lost race was noticed only at the commit, which a step that throws never reaches.

**Fix.** Before an exception counts, the rows that the step got or took are read again. If one has changed, the step only runs again. As at a commit,
a listing by `rows()` is not checked.

**Test.** The case `exception` of `test_an_attempt_that_loses_a_race_leaves_nothing_behind` in `tests/java/test_netty_attempts.py`, seen to fail
without the fix.

**Cost.** A Java step keeps a copy of each row that it gets.
