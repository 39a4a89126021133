# Q81. With the daemon away, very many redials make the filter forget older tombstones

Status: open

**Found by** an independent test of the core, by a model that had not written it.

**How it shows.** The daemon was killed, short sessions filled a table of 256 entries, and one terminal then redialled 256 times from one port. Only 7 of 50 new terminals were served, and the others were reset.
Without the redials all 50 were. Open sessions are not affected, and the daemon removes the tombstones when it returns. With the default table it takes some hundreds of thousands of connections in one absence of the daemon.

**Cause.** [The queue of ended sessions](G13-table-fills-without-daemon.md) is as long as the table, and forgets its oldest flow when it is full. A redial reuses its entry, but each of its endings adds the flow again.

**Why it is open.** We considered two cures, and built neither. A mark in the entry could say that its flow is queued. But while the daemon runs nothing drains the queue, so it forgets flows whose marks stay set, and those entries would
never be queued again. Removing the oldest entry before each push needs a second entry's lock and the filter's scratch space in the middle of an event. That is a large change to every path that ends a session.

**Test.** `test_redials_do_not_keep_ended_sessions_in_the_table` in `tests/known/test_absence.py` is expected to fail.
