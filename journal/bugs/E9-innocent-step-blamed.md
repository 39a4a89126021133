# E9. Innocent connections were reset for other terminals' crashing messages

Status: fixed

**Found by** an independent test of steps, by a model that had not written the code.

**How it showed.** Eight terminals each had a message that crashed the process. The issuer's link, whose step always committed,
was reset in 10 of 12 trials.

**Cause.** A suspect was kept only from other suspects. Each new bad message killed the process three times beside it.

**Fix.** A suspect goes first, and no other step is given out until its commit is durable. That lasts for 5 s, and 5 s more for each death during it. Only a death while it was alone can set it aside, as [EN7](EN7-blame-counts-deaths.md) describes.

**Wrong turns.** Counting no death while another step was out would never convict on a busy server. The limit is there
because an application may need another step in order to finish this one. While it was a fixed 5 s, a slower step could still be blamed.

**Tests.** `test_a_step_is_not_convicted_by_the_deaths_that_others_cause_beside_it` in `tests/steps/test_deaths.py`. `Waits.AStepOfAMinuteIsNeverBlamedForTheCrashesBesideIt` in `tests/engine/waits_test.cpp` came after the fix, and shows that nothing is left of the 5 s.

**Cost.** All steps can wait for such a suspect. Uncaught exceptions count against every step that is out, so they can still set a very slow one aside until another step succeeds.
