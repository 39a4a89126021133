# U30. A trial with `plain` deleted the channel's notes and committed writes

Status: fixed

**Found by** an independent test of the Netty channel, by a model that had not written it.

**How it showed.** After a start with `plain(true)` and a rollback, a committed write was never sent, and a bill of 35 was charged as 5.

**Cause.** At its start the channel deleted the rows of every session that the library did not list, which included those that it had only left held.

**Fix.** The channel deletes such rows only in a session's own closed step.

**Tests.** `tests/java/test_netty_bytes.py`: `test_a_trial_without_protection_leaves_the_notes_and_writes_of_held_sessions`, seen to fail without the fix.

**Cost.** The rows of a session that a stale store has lost, or that a program without this channel has ended, stay in the table.
