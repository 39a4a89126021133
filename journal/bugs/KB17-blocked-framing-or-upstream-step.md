# KB17. A blocked framing function or upstream's step goes unnoticed

Status: fixed

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. An independent test then reproduced it.

**How it shows.** A framing function that blocks hangs its worker unnoticed, and an upstream's step that blocks stops all its store's time-outs.
Nobody was served for 20 s although a standby was ready. In the second form, none of ten time-outs of 1 s came in 45 s.

**Cause.** The watchdog takes framing for the library's own work. Time-outs wait for every upstream's input, and `step_limit` is off by default.

**Fix.** The watchdog takes a framing for application code. `order_limit` ends a time-out's wait for an upstream's step, and the time-out is marked.

**What was tried or rejected.** A default limit on upstreams' steps would turn a slow database into crashes. A default limit on the wait would reverse payments that were answered in time.

**Test.** `test_a_standby_replaces_a_loop_whose_framing_blocks` in `tests/python/test_leftovers.py`, and `Waits.TheLimitEndsTheWaitAndARestartKeepsTheMark` in `tests/engine/waits_test.cpp`. The finder's second script now sets the limit.

**Cost.** Without a limit the time-outs still wait. A Python framing that waits for the interpreter's lock for longer than `hang_limit` counts as hung.
