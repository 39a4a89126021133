# Q4. A stalled disk under `state_dir` stopped the daemon's repairs

Status: partly fixed

An independent test of the latest fixes, by a model that had not written them, found it. While writes to that folder
blocked, a detached hook was not restored, so every session stalled, and systemd's watchdog was not fed.

The daemon's main thread saved the stores' marks there twice a second. A thread of its own does so now, as
for the history of resets. `test_a_stalled_disk_under_the_marks_delays_no_repair` in
`tests/daemon/test_upkeep.py` shows it. The fix costs one thread. A start, a stop and a reload that adds or
removes a service still wait for that disk. A start cannot do without the saved marks, by which old copies are refused. A stop
cannot end a thread that is stuck in a disk, and the filter holds the sessions meanwhile.

**Test of what is left.** [`left/stalled_state_dir_hangs_the_stop.py`](../../tests/finds/left/stalled_state_dir_hangs_the_stop.py) shows the stop, and is expected to fail.
