# BC2. `holdfast detach` or a service's new name deleted the marks

Status: fixed

**Found by** an independent test of the operator's procedures, by a model that had not written them. A second one found the forms of BI4.

**How it showed.** A backup that was then put back in place was admitted. A voucher was spent twice, and 40 of 50 answered payments were lost unreported.

**Cause.** The marks were kept under the service's name, and were deleted with its version records. A restore in place keeps the birth times, so nothing else showed it.

**Fix.** A file of marks is never deleted unless it has none, and the last marks are saved before the version records go. The file also has the service's address and ports.
At each start of the daemon, and when a reload adds it, a service gets the marks of any former one that shared those. If both know a store, the later change wins,
so a service can return to an earlier name.

**What lost.** The first fix passed the marks on only within one reload. Renaming the saved file would miss the newer marks that a gateway sets while no daemon runs.

**What remains by design.** Purging the package deletes `state_dir`. A store is then judged by its birth times alone.

**Tests.** `test_the_marks_outlast_a_change_of_the_daemons` in `tests/server/test_doubtful_starts.py` has seven forms. Each failed without its fix.

**Cost.** One small file stays for each service that has had a store. A new service on a former one's port needs an acceptance to begin with an empty directory.
