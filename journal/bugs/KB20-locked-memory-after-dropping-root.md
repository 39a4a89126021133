# KB20. A process that opens a keyed store and then drops root cannot allocate

Status: partly fixed

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. That reading did not reproduce it.

**How it shows.** A process that opens a keyed store and then drops root can allocate no more memory.

**Cause.** Its future pages stay locked, and now count against `RLIMIT_MEMLOCK`.

**Fix.** A process that may lock any amount first raises its own limit to infinity, which outlasts the change of user. Locking only under a limit that is infinite already would have let root's keys be swapped by default.

**What is left.** A root that lacks `CAP_SYS_RESOURCE`, as in many containers, cannot raise the limit, and must still change its user first.

**An attempt.** [Locking only the present pages](../experiments/stream-limits/README.md) in that case let the process allocate, but left the keys of every such root open to swapping, including one that never changes its user.

**Test.** `test_a_root_that_cannot_raise_its_limits_can_allocate_after_it_changes_user` in `tests/tls/test_python.py` is expected to fail. `test_locked_memory_outlasts_the_loss_of_root` in `tests/qemu/test_kernel.py` checks the limit.

**Cost.** The process and its children keep that limit.
