# CH1. At its limit on files, a Stream program stopped serving an address

Status: fixed

**Found by** the gate, as one failure of `test_clients_past_the_limit_on_files_only_wait`, which was listed as KB24. An independent study of the
gate's failures traced it.

**How it showed.** A hundred clients of one address connected to a program that had descriptors for 46. Service stopped for the hold time, and then 16
to 22 clients were reset.

**Cause.** A connection waits for the input of its address's earlier connections, so it must never take a descriptor that one of those needs. That
happened in two ways. A waiting Stream opened a timerfd, and gave up its own socket if it could not; a later connection then took the descriptor. And
connections that had waited too long in the listener's queue were offered by the daemon, and got their sockets in the order of their random ids, while
`accept()` went on taking later ones.

**Fix.** The owner's one timer now gives a Stream its event while it waits for its turn or for the end of a recovery (`StreamAlarms`). Other deadlines
fall back on it when no descriptor is free. Offers that lack descriptors try together, in the order of their opening, and `accept()` gives
`too_few_files` until they have theirs.

**Wrong guesses.** The failure was first put down to chance, and then to the pacer. A first patch sorted offers by when they were heard of, which is
wrong once the daemon offers a connection again to another process.

**Limits.** `accept()` cannot give way to an offer that `process_events()` has yet to try. A later connection that gets in then waits only until one
more descriptor is free. A plain owner has no timer, so its Streams still need a descriptor for a deadline.

**Tests.** The three cases of `tests/python/test_file_limit.py` were seen to fail without the fix. The gate's test is unchanged. With twelve runs at a
time on four cores, beside four busy loops, it failed 10 of 48 runs before the fix and 0 of 48 after it.

**Cost.** A Stream that waits for another process's connection gets its event only if the program calls `process_events()`, which the manual has
always required.
