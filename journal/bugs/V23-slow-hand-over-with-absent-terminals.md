# V23. Terminals that were switched off made a hand-over outlast the hold time

Status: fixed

**Found by** an independent test of the operator's tools and the store, by a model that had not written them.

**How it showed.** With 5% of 15,000 terminals off, an upgrade by standby reset about 2,000 others. With 5,000, due rows were 8 s late.

**Cause.** A hand-over takes 16 silent sessions in a step, to keep the others' stall short. A step with an absent peer blocks for 20 ms whatever its size, and nearly every step had one.

**Fix.** The number grows fourfold after a step with a failure, up to 256, and halves after one without. A single passing failure thus changes only two steps.

**Test.** `test_a_hand_over_takes_few_steps_although_some_terminals_are_switched_off` in `tests/server/test_absent_peers.py`, which failed without the fix. It counts a busy terminal's answers, and not seconds.

**Cost.** While there are such terminals, a hand-over's steps are as long as a restart's.
