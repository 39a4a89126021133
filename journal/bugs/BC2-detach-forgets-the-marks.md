# BC2. `holdfast detach` or a service's new name deleted the marks

Status: partly fixed

**Found by** an independent test of the operator's procedures, by a model that had not written them.

**How it showed.** A backup that was then put back in place was admitted. A voucher was spent twice, and 40 of 50 answered payments were lost unreported.

**Cause.** Both deleted the saved marks along with the version records, and a restore in place keeps the birth times.

**Fix.** A detach keeps a file of marks unless it has none. A new service gets the marks of one that is removed at the same time, if they share a port.

**What is left.** The marks are still lost if a service is removed and added again later, if one without a port is renamed, or if the package is purged. A new
name while the filter is detached does not find them.

**Tests.** `test_the_marks_outlast_a_change_of_the_daemons` in `tests/server/test_doubtful_starts.py`.

**Cost.** A detach leaves one small file for each service that has had a store.
