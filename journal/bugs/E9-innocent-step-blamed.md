# E9. Innocent connections were reset for other terminals' crashing messages

Status: fixed

**Found by** an independent test of steps, by a model that had not written the code.

**How it showed.** Eight terminals each had a message that crashed the process. The issuer's link, whose step always committed,
was reset in 10 of 12 trials.

**Cause.** A suspect was kept only from other suspects. Each new bad message killed the process three times beside it.

**Fix.** From its ninth death on, a suspect goes first and no other step is given out until its commit is durable, or for 5 s.

**Wrong turns.** Counting no death while another step was out would never convict on a busy server. The limit of 5 s is there
because an application may need another step in order to finish this one.

**Tests.** `tests/steps/test_deaths.py`: `test_a_step_is_not_convicted_by_the_deaths_that_others_cause_beside_it`.

**Cost.** All steps can wait up to 5 s for such a suspect. One that takes longer than that can still be blamed for another's
death.
