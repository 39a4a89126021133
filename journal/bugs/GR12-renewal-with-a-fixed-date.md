# GR12. A renewed certificate with the same size and date was missed

Status: fixed

**Found by** a trial of public reports of faults in the field, by a model that had not written the code.

**How it showed.** A build gave all its files one date, and `cp -p` put the new certificate in place. The next worker presented the old one (3 runs).

**Cause.** A file counted as changed only if its inode, size or time of modification had.

**Fix.** The inode's time of change counts too. A new mode or owner moves that as well, so a file that differs only in that time, and that the process can no longer read, keeps its contents. Otherwise a `chmod` of the authorities would make a standby refuse every handshake.

**Test.** `Credentials.AreReadAgainAfterACopyThatKeepsTheirSizeAndDate` in `tests/tls/channel_test.cpp`.

**Cost.** A needless read after a `chmod`.
