# G13. While the daemon was away, ended sessions filled the table

Status: fixed

**Found by** an independent test of permissions and limits, by a model that had not written them.

**How it showed.** With 1,024 entries and 100 short sessions a second, every new terminal of every service was
reset from the 1,024th on.

**Cause.** Only the daemon removed a tombstone, the entry of an unprotected connection, or a version record.

**Fix.** The filter queues the flow of each such entry. When a new connection finds the table full, it removes up to eight
from the head of that queue whose hold time is over, and whose socket has gone if they are unprotected. It does not wait for
RSTs that an absent daemon has yet to repeat. An owner that finds no place for a record frees one that has ended, once the
filter says that it has no such entry.

**Other designs.** Ticks from each owner would miss the tombstones of owners that have gone. A scan of the whole table needs no queue,
but would run again and again in a table that is full of live sessions.

**Tests.** `test_ended_sessions_make_room` and `test_sessions_that_ended_before_a_resize_make_room` in `tests/daemon/test_absence.py`.
Both failed without the fix.

**Cost.** 48 bytes for each of `max_sessions`. All services share the queue, so with no daemon a tombstone can wait for the longest
hold time of any. The daemon frees a record without a compare-and-swap. If it does so at the very moment when an owner reuses that
place in a full file, the new session has no record, and is reset.
