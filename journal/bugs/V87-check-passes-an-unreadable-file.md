# V87. `holdfast check` passed a configuration that the packaged daemon could not read

Status: fixed

**Found by** an independent test of the operator's procedures, by a model that had not written them.

**How it showed.** The file belonged to an ordinary user and had mode 0600, as after `scp` and `mv`. The check said nothing, and the next restart of the daemon failed.

**Cause.** The check runs with all of root's capabilities, and the unit has none that overrides a file's permissions.

**Fix.** The check judges the file's owner and mode as the kernel would for the unit. The finding is a warning, since a daemon that is started by hand can read the file. Folders and ACLs are not judged.

**Test.** `test_check_names_a_file_that_the_packaged_daemon_could_not_read` in `tests/daemon/test_commands.py`, which failed without the fix.

**Cost.** None.
