# O2. A restore goes undetected with no reboot

Status: fixed

**Found by** an independent test of the operator's procedures, by a model that had not written them.

This file is also the account of O1, K2, K3 and the step numbers of E18, which had one cause.

**How it showed.** An operator restored too old a backup, and then a newer one. The second passed for current, so a due row that had long
been taken fired without `stale()`, and an answered payment was reversed. The same happened after the file of version records was made anew.

**Cause.** The store's mark was a count of batches, and a count is no identity. A stale copy lowered it, a fork could outrun it, and nothing wrote it to a new file.

**Fix.** `src/server/lineage.cpp`. Each opening draws a base from the time of day, or from above the last mark if the clock is behind, and
saves it in a row of its first batch. The mark is the base plus the sequence number, and is set after every batch with contents. It never falls, and
only the copy that served last reaches it. The owner keeps its marks, and writes them to a new file. Step numbers jump to the base unless the mark
vouches for the store. They do not jump at a plain restart, because programs take them modulo a million for trace numbers.

**Options that lost.**
- Letting a stale copy jump past the mark, alone, makes the real store stale for good, which is O1.
- A large number in 0.3.0's place would make that release drop messages after a rollback. So the mark has a new key.
- Adding a fixed leap at every opening would carry the base ahead of the clock, and after a reboot the clock is all that is left.

**Tests.** In `tests/server/test_lineage.py`: `test_a_restore_is_detected_whatever_came_before`, `test_a_fork_with_more_batches_is_still_an_old_copy` and
`test_step_numbers_do_not_repeat_after_a_restore`.

**Cost.** Every start writes a batch, and makes each earlier copy stale even if nothing was served. [H2](H2-restores-go-undetected.md) has the cost in places for marks.
Step numbers have 16 digits after a reboot, and in a `plain` server after any restart.
