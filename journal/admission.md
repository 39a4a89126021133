# A store is admitted or refused

## The problem

Release 0.4.0 started on whatever store it was given. If that was an old copy, another service's, or a protected one under `plain`, it reset sessions, ran callbacks and raised
the marks. It then tried to keep a way back to the real store. A review of 331 bugs, each with one label that a model gave it, put 34 in this kind, and 19 of those were
found in the fixes of the others. The way back had grown to eight marks for a store, three flags and a section for a session, and a list of the last eight changes of service.
[H3](bugs/H3-old-copy-costs-ended-sessions.md) shows that it could not be finished: once two copies have acted, only a durable bit for each session, outside both, says who closed it.

## The decision

A store that may be wrong never acts. `recovery::Admission` gives the verdict and does no I/O. It is asked twice.

1. **Before any lease is taken,** for all of a directory's stores. A refusal here leaves every byte as it was. The stores are judged together, because one
   that has been quiet since a backup looks current, and would displace its twin in the real directory ([V80](bugs/V80-refused-takeover-takes-a-store.md)).
2. **In the worker,** once it owns the store and before its first write. Only this verdict is free of races. It also covers a worker's restart and a standby's succession.

An acceptance is final, so nothing keeps a way back.

## Accepting the loss

| Option | Verdict |
|---|---|
| Only an option of the server | A program that does not pass it on could never be restored, and one that is left in a unit file disarms the check. |
| Fail a start that has the option and does not need it | The next crash after a restore would then cost every session. |
| Ignore the option if the last start had it needlessly | The option would sometimes not do what it says, in the middle of a restore. |
| **A file that the start removes, and an option that warns** | Chosen. The file works for any program, and under `Restart=always` it needs no edit. The option logs a warning at each start that does not need it, and covers no restart of a worker. |

These were weighed, and only the last was built. A warning did not keep an option that was left in a unit file from accepting every later loss. So the option now lapses once every start has had it for
15 minutes, and a start without it makes it good again. Spending it at its first use would refuse the operator's second try, and two restores in a row. The time is a mark, since a restore replaces the
directory. A plain server with no daemon has no marks, and no verdict from them either. A worker reports that it serves only once an accepted store's first batch is durable, since a crash before that needs the acceptance again.

## What vouches for a store after a reboot

The marks come from the daemon's `state_dir`, and may be half a second old, or much older if the daemon was down. So they can refute a store, but not vouch for it.

| Evidence | Result |
|---|---|
| The logs' inodes and birth times, and the change time of `identity` | A prototype refused restores by `mv`, `cp`, `tar` and `rsync`, but not by `rsync --inplace`. It would also refuse after `chown` or a new label, which change that time. |
| Birth times, only if the marks are lost too | A backup that is newer than the saved marks passes. |
| **Birth times, after every reboot** | Chosen. A store that was moved and not started before the reboot needs an acceptance. A restore in place is found only by the marks. |

A snapshot of all disks has the bytes and attributes of a host that lost power at that moment, and that host must serve. Only another machine can tell them apart. So the store's position,
which is what its mark holds, is given to the application, and a back end may keep it and give it back. Records' numbers lost as that position: they go back after an accepted restore, and steps have no records.
It is given back as data, and not through a callback, which would have to reach a database in the supervisor before it forks.

Without it, what may be a repeat gets `may_repeat`. Setting `stale` instead would have stopped the automatic reversals of both example switches after every ordinary reboot.

## Smaller choices

- **`plain` on a store with no protected session is admitted,** since nothing is lost by it. The server asks the daemon if there is one, so that it is judged and moves the marks once.
- **A store whose last synced batch is lost from both copies is refused.** The note in its lease could tell that from an old copy, but not from old logs that were put beside a new lease.
- **A retired store leaves a mark,** or deleting its empty folder would stop the next start.
- **An empty directory is admitted.** It changes nothing of the real store, whose sessions stay held. An id that follows from the path would find the marks, but two containers with one path would share it.
- **Marks are still evicted** when more than 248 are needed. Refusing instead would stop a service for good after some 60 stores had come and gone. A store without its mark is judged as after a reboot.
- The first look at first asked the daemon as an observer. An observer sends no heartbeat, so while the daemon was away the hold ended under a gateway that was waiting. Three existing tests caught that.
- A forced takeover may replace a log by a copy. If the power fails before its first batch, and no mirror has its old files, the store is refused. We have not staged that.

## The cost

An unattended restore no longer works, and one refused store keeps its directory's others from serving.

Reading each store twice made a start with 400 MB take 1.06 to 1.25 s in place of 0.44 to 0.50 s ([X83](bugs/X83-takeover-reads-all-stores-first.md)). So a fourth mark names the opening that set the others, and the
first look reads only the batches' headers. It reads the whole store if they do not match, as after a reboot, a clean stop's erasure or an earlier release, and then does so for all stores at once.
