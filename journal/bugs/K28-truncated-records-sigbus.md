# K28. Truncating the file of version records kills the gateway

Status: partly fixed

**Found by** the project's own documents, which admitted it.

**How it showed.** The next access to the mapping raised SIGBUS, and the restarted workers found no records.

**Cause.** A mapped file that is cut short has no pages. A seal would prevent it, but only a file without a name can be sealed, and this one must outlive the daemon.

**Fix.** The library's handler for fatal signals now takes SIGBUS from the moment that an owner opens. A fault in a map of records replaces that map with zeros, and [O13](O13-records-not-written-anew.md) does the rest.

At first it never displaced a program's own handler, so a JVM still crashed. The first owner now puts ours in front, and ours calls the program's for
any other fault. It does that only once, because a handler that is installed later may itself call ours.

**What is left.** A later handler comes first, and the kernel kills a thread that faults while it blocks the signal. A later independent test
showed both (Y25). No library can prevent either, short of not mapping the file, which would cost a system call for each confirmation.

**Test.** `tests/server/test_truncated_records.py`. Its test of a program with a handler of its own failed before. The one with a later handler is expected to fail.
`tests/java/test_bus_errors.py` has a JVM, which was seen to crash without the fix.

**Cost.** A JVM that runs with `-Xcheck:jni` warns that its handler of SIGBUS was changed.
