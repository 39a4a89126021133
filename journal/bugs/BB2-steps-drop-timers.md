# BB2. A release on steps uses up a handler's timers, and leaves its records unmentioned

Status: fixed

**Found by** an independent test of the clients and connectors, by a model that had not written them.

**Kind.** Lost data.

**Trigger.** A handler with running timers is upgraded to a release on steps, which commits the steps that it ignores, as the manual says. That release is taken back after 5 s.

**How it showed.** None of 20 timers ever reached `on_timer`, in 4 of 4 runs. The release got 20 steps of the kind `begun` that it had not begun. With `WHAT=records`, 20 records of answered payments were waiting for the back end. The standby passed its checks and served, none was delivered, and its log did not mention them, in 4 of 4 runs. By the code they stay in the store.

**Control.** If the next release is a handler, all 20 timers run and all 20 records are delivered.

**Cause.** By reading: `Slot::next_kind` gives a stored timer whatever the style, and `kind_of` (`src/api/step.cpp`) turns every kind that it does not know into `begun`. Steps set `takes_records` to false. `require_no_steps` (`src/host/journal_loading.cpp`) has no counterpart for this direction.

**Fix.** Steps are refused a store that has a timer or an unreleased record, in a standby's checks too. The sessions stay held for a handler. A store with records from which steps have served before still opens, as it did under 0.5.0, and each start logs how many wait.

**What was tried or rejected.** Leaving the timers dormant would survive a rollback, but would drop them in silence if the release stayed.

**Test.** `test_steps_are_refused_a_store_with_work_for_a_handler` in `tests/python/test_leftovers.py`.

**Cost.** A program that moves to steps first needs a release that cancels its timers and appends no records.
