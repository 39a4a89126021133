# FR3. A backup of hard links was admitted as current

Status: fixed

**Found by** an independent test of backups and system tools, by a model that had not written the store.

**How it showed.** A copy by `cp -al` was put back after the store had served on. The start needed no acceptance, and 500 of 700 confirmed payments came as
damaged, although the real store still had them.

**Cause.** The logs are written in place, so the backup's stayed current. It lacked only the later records files, at which admission did not look.

**Fix.** A start replaces a log that has a second link, so the backup falls behind the marks. That alone misses a backup of a running store. So the store also
keeps its directories' birth times, and a copy in another directory is refused if it lacks whole files of unreleased records.

**What lost.** Refusing every store that lacks a file would cost sessions after plain damage, and a standby could see a gap while the running server was
releasing records.

**What a test of the fix found.** A linked store on a full disk could not start, so the copying now waits for room. One fault remains: if the first start after a reboot is killed between copying the logs and
its first batch, their new birth times are not saved. The true store is then refused as a copy until the operator accepts it.

**Tests.** `test_a_backup_of_hard_links_falls_behind_at_the_next_start` in `tests/server/test_returning_copies.py`, and that of hard links in
`test_doubtful_starts.py`.

**Cost.** The first start after such a backup copies the logs and the pieces. One row has 16 more bytes.
