# A10. A RST that arrives during a resize is dropped

Status: open

**Found by** an independent test of the core on unusual networks, by a model that had not written it.

**How it shows.** Terminals aborted 2,000 sessions during a reload with another `max_sessions`. Five and seven
of them stayed live, until output or a keep-alive would draw another RST.

**Cause.** The table is frozen while it is moved, and the filter drops what arrives meanwhile. A peer repeats
anything but a RST.

**To try.** Probe the peers of the flows whose segments were dropped, once the new table is in use.

**Test.** `test_sessions_that_their_peers_abort_during_a_resize_end` in `tests/known/test_endings.py`, which
is expected to fail.
