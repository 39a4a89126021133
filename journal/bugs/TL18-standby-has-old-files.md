# TL18. A standby took over with the revocation lists and the certificate of its own start

Status: fixed

**Found by** an independent test of TLS, by a model that had not written it.

**How it showed.** The operator appended a list and restarted the active gateway. The standby took over, and served the revoked terminal.

**Cause.** The files were read once. A supervisor likewise gave each replacement worker what it had read at first.

**Fix.** Whenever a store begins to serve, each file whose inode, size or time has changed is read again. The others are remembered, so a process that
has given up root needs no access to its key. A file that cannot be seen any more counts as unchanged. A program on Streams chooses the `Tls` for each
session itself, and still has to make a new one when it takes over.

**Rejected.** Failing the takeover for a bad file would cost the stored sessions, which need no file.

**Test.** `test_a_standby_takes_over_with_the_files_as_they_are_then` in `tests/tls/test_trust.py` failed before.

**Cost.** A takeover waits while changed files are parsed. Changed authorities that cannot be used refuse every handshake until a restart.
