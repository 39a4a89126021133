# E11. The manual's database key let a payment be booked twice, and named two jobs

Status: fixed

**Found by** an independent test of steps, by a model that had not written the code.

**How it showed.** A row that was due at once was booked under two keys after a kill. Two different begun steps, either side of a
kill, had the same key.

**Cause.** A due step's sequence is its row's id, and the step was given out before the row was durable, so the repeated `put()`
drew another id. A begun step's sequence was its number, and numbers are reserved only by a commit.

**Fix.** A row is scheduled once its batch is durable. Begun steps count from a random 62-bit start in each process.

**Wrong turns.** Reserving numbers ahead would make `begin()` wait for a sync after each start.

**Tests.** `tests/steps/test_endings.py`: `test_a_row_is_not_due_before_it_is_durable`. `tests/steps/queue_test.cpp`:
`BegunStepsOfDifferentProcessesHaveDifferentSequences`.

**Cost.** A row with no delay is due one sync later. A begun step's `sequence()` no longer equals its `number()`.
