# E4. `commit()` returned true during a clean stop, and the step took no effect

Status: fixed

**Found by** an independent test of steps, by a model that had not written the code.

**How it showed.** With eight threads committing begun steps, about half of all stops lost commits.

**Cause.** The loop applied the last commits, let go of the queue's lock, and took it again to refuse further ones. A commit in
between was never applied. Also, a stop on a full disk dropped the last batch and returned as if all were well.

**Fix.** Both happen under one hold of the lock. A stop that cannot write its last batch throws `ENOSPC`.

**Tests.** `tests/steps/queue_test.cpp`: `EveryCommitThatSucceedsDuringAStopTakesEffect`. `tests/steps/test_endings.py`:
`test_a_stop_that_cannot_save_its_commits_fails`.

**Cost.** A stop on a full disk exits with a failure.
