# FR3. A backup of hard links was admitted as current

Status: fixed

**Found by** an independent test of backups and system tools, by a model that had not written the store.

**How it showed.** A copy by `cp -al` was put back after the store had served on. The start needed no acceptance, and 500 of 700 confirmed payments came as
damaged, although the real store still had them.

**Cause.** The logs are written in place, so the backup's stayed current. It lacked only the later records files, at which admission did not look.

**Fix.** The store keeps its directories' birth times. A copy in another directory is refused if it lacks whole files of unreleased records, or if it has the
real logs and is damaged, as it is once a takeover has replaced a file. A linked copy that lacks nothing is the current store, and may serve.

**What lost.** The first fix also replaced each linked log at a start, so that the backup fell behind the marks. That could not start on a full disk (BD1), took
the last room (BI7), stalled takeovers (BI8), and changed birth times before they were saved (BD2). Nothing is copied now.
Refusing every store that lacks a file would cost sessions after plain damage, and a standby could see a gap while the running server was releasing records.
So a linked backup that is put back in place, over the real files, counts as damage: the records that it lacks are reported.

**Tests.** `test_hard_links_to_a_store_are_refused_once_they_lack_records` in `tests/server/test_doubtful_starts.py`, and
`test_a_start_copies_no_file_that_a_backup_of_hard_links_shares` in `test_returning_copies.py`.

**Cost.** One row has 16 more bytes.
