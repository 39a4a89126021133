# X21. A store that had been moved counted as an old copy

Status: partly fixed

**Found by** an independent test of the fixes in the server layer, by a model that had not written them.

**How it showed.** After a rollback to 0.3.0, a move and a reboot, the next upgrade called the only store a copy. Its waiting messages were kept as rows, with no step. The same followed a move at a reboot
under the daemon of 0.3.0, and a move before the first start for a new service.

**Cause.** The fix of [K2](K2-restore-undetected.md) takes a copy that has no mark for stale, and overlooked the mark that 0.3.0 keeps.

**Fix.** That mark counts too.

**What was left.** In the other two cases there is no mark, so the move cannot be told from a restore. Undoing the fix of K2 would be worse: a restore would then repeat payments in silence, while this keeps the
messages and says so. Start the store once between the move and the reboot or the change of service.

**Cost.** None.

**Since [stores are admitted or refused](../admission.md).** Such a store is refused with nothing changed, and the message says that it only may be old. The operator can go back
to the files that served, or accept the copy. It is then stale, unless a high-water mark vouches for it. This now also holds for a move across a reboot that kept the marks,
as when a disk is swapped and the mirror was on it too, since saved marks may be behind. `tests/server/test_host_restores.py` has the tests, and `test_a_store_that_is_moved_just_before_a_reboot_serves` in `tests/known/test_stores.py` is expected to fail.

[After a power failure, no program on this host could do better](../beyond-this-host.md).

**Test of what is left.** [`left/moved_store_is_refused_after_a_reboot.py`](../../tests/finds/left/moved_store_is_refused_after_a_reboot.py) requires that the only store be admitted, and is expected to fail.
