# V20. A start with `plain`, or for another service, hid a restore

Status: partly fixed

**Found by** an independent test of the operator's tools and the store, by a model that had not written them.

**How it showed.** A row that had been taken and paid fell due from a backup without `stale()`, in three ways. The backup was of a 0.3.0 store and was first served with `plain`. It was first
started for another service. Or the real store had been served only with `plain` since the backup.

**Cause.** The fix of [X2](X2-plain-trial-makes-store-stale.md) had dropped the comparison that the first needs. In the second, the copy drew a new base without having seen its own service's marks. In the third, nothing had moved the mark.

**Fix.** The first has the fix of [V30](V30-plain-trial-after-failed-upgrade.md). For the second, the store notes what it had reached when the options that choose its service last changed. A start that changes
them again, and finds a mark from before the store's last opening, judges it by that note.

A second mistaken service replaced that note. So the store also keeps the range of marks that it skipped at each of its last eight changes of service. Only another copy can have set a mark in such a range.
A note for each service would be simpler, but the store knows only a checksum of its options, and two sets of options can choose the same service. The real store would then be called a copy.

**What was left.** The third. A plain server runs without the daemon, so it writes nothing outside its store. After the restore, every byte on the host is as it was when the backup was made, and the store
is a copy just like one that was moved while stopped. A mistaken service also still hides the restore of a store that only 0.3.0 has served. Two of them do so if the real store went on serving after the first.

**Cost.** One row has 144 more bytes.

**Since [stores are admitted or refused](../admission.md).** A start for another service is refused, so its notes are gone. A plain server that finds a store which was protected
until then asks the daemon, is judged by the marks, and moves them once. Only a plain start with no daemon still leaves no trace, and a high-water mark shows that too.
The tests are `test_a_backup_from_before_a_plain_start_is_an_old_copy` in `tests/server/test_unjudged.py` and `test_a_plain_start_without_the_daemon_does_not_hide_a_restore` in `test_lineage.py`.

**That start is now refused** until the daemon runs or the operator accepts (`test_a_first_plain_start_needs_the_daemon_or_an_acceptance` in `test_doubtful_starts.py`).

**An accepted one now leaves a trace.** We had held that such a server has nowhere to write but its store. But the marks are exact for only one boot, after which a backup is refused for being a copy, so
shared memory is enough. Before it releases anything, the server writes the position at which the store left protection into `/dev/shm/holdfast-plain-ID`. A protected copy at or below that position is an old one.
The next start that sees the daemon moves the marks, and removes the file. It counts only if it is the server's own user's, or any local user could have a store refused.
The test is `test_an_accepted_plain_start_without_the_daemon_outdates_earlier_backups`.

A trace that named the opening instead would have had the real store refused after a trial of its backup, although it had served on.

**Other users and containers.** The trace is now an empty file whose name has the position, and a hash of that with the id of the service's version records. Only root, the service and a reader of the store
know that id, so a trace with the right hash counts whoever owns it, and nobody can take its name beforehand. It is also left beside the daemon's socket, which a container shares with its host.
`test_a_plain_start_of_another_user_or_container_outdates_earlier_backups` failed in both forms before, and `test_a_trace_that_another_user_has_made_up_refuses_nothing` guards the hash.
Each start now lists those two folders. The trace of a copy still counts only for its own user, because of [CA3](CA3-plain-trial-refuses-the-real-store.md).

**What is left.** A container may have its own `/dev/shm` and no right to write beside the socket. Its server can then change nothing on the host but the store, so after a restore of both copies the host
is byte for byte as it was before that start, and no program can tell. A mirror that is left out of the restore shows it, and so does a high-water mark.
A start by another user on a moved store is missed too, since it looks like a trial.
`test_a_plain_start_in_a_closed_container_outdates_earlier_backups` in `tests/known/test_stores.py` shows the first, and is expected to fail.
