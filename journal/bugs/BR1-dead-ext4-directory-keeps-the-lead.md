# BR1. A directory on an ext4 that had lost its device kept the lead

Status: fixed

**Found by** an independent test of failed disks, by a model that had not written the store.

**How it showed.** The device under the directory failed every write, and the gateway served on from its mirror. It never changed roles, so its standby could not take the leases and exited.
After the gateway's stop, all 20 terminals were reset.

**Cause.** The supervisor asked `access(2)` whether the log could still be written. After an error, recent kernels leave ext4 mounted `rw` with the flag `emergency_ro`, and that call says yes.
The earlier tests had used a read-only mount or the shutdown ioctl.

**Fix.** It opens the log for writing, which such a file system refuses.

**Test.** `test_roles_change_when_ext4_loses_its_device_and_still_calls_itself_writable` in `tests/server/test_failed_directory.py`.

**Cost.** None.
