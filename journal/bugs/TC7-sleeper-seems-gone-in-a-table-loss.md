# TC7. A sleeping session that is woken during a table loss seems to have gone

Status: fixed

**Found by** [an independent test](../reports/early-replies-shelves-and-values.md), at c0999f9a.

**How it shows.** The table is lost while a replacement still has [sleepers](../seal.md), and the program pushes to 100 of them. In three runs `send()` took 0, 0 and 3 pushes, and `connections()` listed 1, 1 and 33 of 1,200 sessions.
All of those terminals were connected, and went on afterwards. A handler's `find()` gave null. Before the seal, every push was taken and arrived. With the daemon running, the moment is short, but it struck each of four random loads that lost the table in recoveries.

**Cause.** A sleeper is judged when it is woken, and the judge asks the table. If that does not answer, the session stays without a verdict, which the engine shows as no session at all.

**Fix.** The table has described a sleeper once already, so its late verdict goes on when the table is silent. The call also showed that no successor had come, and the seal now shows that in its place.
The model then found that an owner whose seal had been taken must not write it again, as it had done to keep the next preflight quick.

**Test.** `test_a_step_reaches_a_sleeper_while_there_is_no_table` in `tests/early/test_seal.py`, and `tests/finds/shelves/sleeper_seems_gone.py`.
