# US1. One fault with 60 steps out stalled every terminal for 32 s

Status: fixed

**Found by** a trial of adopting 0.6.0 for existing gateways, by a model that had not written it.

**How it showed.** Sixty steps waited for a back end of 0.5 s, and the process called `abort()` once. They then ran one at a time, for 32 to 33 s, and an uninvolved terminal waited for them all. After `kill -9` it took 0.7 s.

**Cause.** A fault with up to 64 steps out made each a suspect, which runs alone. The limit of 5 s on the others' wait began again for each.

**Fix.** The first fault [changes nothing about how events run](../finding-the-deadly-step.md). A handler's event is no longer put off for a second either.

**Tests.** `test_after_one_fault_all_steps_are_out_together_again` in `tests/steps/test_faults.py`, and `engine.suspect_schedules`. `engine.catches_US1` plants the bug again.

**Cost.** A deadly step among others takes at least three faults to set aside, where it took two.
