# BI5. The file `accept-loss` outlasted starts through a standby

Status: fixed

**Found by** an independent test of the operator's tools and procedures, by a model that had not written them.

**How it showed.** The file was made while a gateway ran, and three upgrades through standbys left it in place. A fourth start then accepted a backup that had been copied back by mistake.

**Cause.** Only a start that found the directory free removed the file. Meanwhile it also went into every backup.

**Fix.** A start beside a server removes the file, and logs that it has accepted nothing. A supervisor whose rival ends just as it starts now makes the whole
check too. A file that was last touched before it was born has come from a backup, and does not count.

**What lost.** A lifetime like the option's would refuse an operator who touches the file and reboots the next morning.

**Tests.** `test_a_standby_spends_an_acceptance` and `test_an_acceptance_that_comes_with_a_backup_counts_for_nothing` in `tests/server/test_doubtful_starts.py`.

**Cost.** None. A copy that keeps no times, as by `cp -r`, still brings back a file that counts, if no start came between the touch and the backup.
