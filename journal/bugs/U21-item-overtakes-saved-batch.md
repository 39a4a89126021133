# U21. An item was saved over a batch whose step was still open

Status: fixed

**Found by** an independent test of the Netty channel, by a model that had not written it.

**How it showed.** A timer ended a bill of 30, whose handler took 300 ms. The next item committed meanwhile, the timer's step lost its race, and 30 was never charged.

**Cause.** What the later step saved included the earlier step's change to the decoder's fields.

**Fix.** A step that passes a saving decoder ends only after the open step that has changed it before (`Undo`). If that one is undone, so is this one.

**Wrong turns.** At first only a step that itself changed the fields waited. One that left them alone still saved them, and a load test with timers then reset 16 of 16 sessions.

**Tests.** `tests/java/test_netty_races.py`: `test_an_item_is_not_saved_over_a_batch_whose_step_is_still_open`, seen to fail without the fix.

**Cost.** The steps of one such connection commit in order, whatever `stepsPerConnection` is.
