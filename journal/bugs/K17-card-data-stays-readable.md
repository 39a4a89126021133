# K17. Card data stays readable

Status: partly fixed

**Found by** the project's own documents, which admitted it.

**How it showed.** A released record was readable 12 s after a crash. By reading, so was all of a file that a takeover had replaced.

**Fixed.** A takeover overwrites the file that it has replaced. Only the frozen holder's one write, which was never acknowledged, can reach it afterwards. I first thought of linking the old file under a spent name for the eraser, but a crash
just then would have left that name on the live log. The test is `Leases.AFileThatATakeoverReplacesIsErased`. Such a takeover writes the file twice.

TLS secrets could reach core dumps. A process that has TLS or any key is now not dumpable, which also keeps its own user's debuggers out. Marking
only the secrets' pages would not do, since they pass through stacks, registers and libcrypto's heap. `test_a_process_that_has_tls_secrets_dumps_no_core`
in `tests/tls/test_python.py` failed before. The cost is that a crash leaves no core. A process with a key also [locks its memory](../secrets-in-memory.md), if it may.

**Open.**
- The secrets of a process that may not lock all of its memory can reach swap, unless the unit forbids that as the shipped ones do.
- After a crash nothing is erased until the next start. No process of the store is left to do it, and the daemon runs as root and must not write where a service's user chooses. A key makes those bytes useless.
- Syncs of over a second delay erasure, which must wait for the batch that makes the bytes obsolete.
- Stores and snapshots are clear unless they are given a key, since the library has no place of its own to keep one.

The shipped units start the gateway again 0.1 s after a crash, and that start erases. An `ExecStopPost` that erased would run at every crash too, and would hold the store while its peers wait.
It would help only where no start follows, and in a refused start nothing may be changed. A default key from the daemon would cure the second and the last. It was not built, because the loss of the daemon's folder would then lose every store's acknowledged records.

`test_an_answered_request_is_erased_after_a_crash` in `tests/known/test_stores.py` shows the second, and is expected to fail.
