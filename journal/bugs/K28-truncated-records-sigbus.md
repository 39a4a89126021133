# K28. Truncating the file of version records kills the gateway

Status: partly fixed

**Found by** the project's own documents, which admitted it.

**How it showed.** The next access to the mapping raised SIGBUS, and the restarted workers found no records.

**Cause.** A mapped file that is cut short has no pages. A seal would prevent it, but only a file without a name can be sealed, and this one must outlive the daemon.

**Fix.** The library's handler for fatal signals now takes SIGBUS from the moment that an owner opens. A fault in a map of records replaces that map with zeros, and [O13](O13-records-not-written-anew.md) does the rest.

**What is left.** The library never displaces a program's own handler, so a JVM still crashes. Putting ours in front and passing other faults on would cure that. I did not build it, since
a JVM that runs with `-Xcheck:jni` takes a changed handler for a fault of the program.

**Test.** `tests/server/test_truncated_records.py`. Its test of a program with a handler of its own is expected to fail.

**Cost.** None.
