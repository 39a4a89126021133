# Backups, restores, moves, keys, rollbacks and alerts at 5c613f5

The scripts of its finds are in [`tests/finds`](../../tests/finds/README.md), and its loads were not kept. A label such as `P-store-7` is the tester's name for a promise.

This is an independent test of the operator's tools and procedures, by a model that had not written them. All programs were unchanged, and ran as separate processes in network namespaces.
Each cause was found by reading, and none was confirmed with a patch. `index` pairs the scripts with the finds. That of BC3 needs `make releases`.

## BC1. A worker replaces a store that has gone with an empty one, and no start ever refuses that

- **Kind:** Lost data. **Script:** `worker_remakes_missing_store.py`.
- **Promise:** Rule 5 and P-store-7: a store that "has gone from the directory of `serve()`" is refused. The changelog says that deleting its folder needs `accept-loss`.
- **Trigger:** A gateway with two workers and the default mirror has been restarted at least once. With the back end away, `store-1` is moved away or deleted while it serves.
- **Seen:** The worker exits, as the manual says. Its replacement makes an empty store and serves, and logs nothing about it. The next full start is admitted too. Between 20 and 55 of about 110 answered payments never reached the back end, and none came as damaged, in 4 of 4 runs. A moved folder still has them, but nothing says that it is missed. After a deletion (`HOW=delete`), 35 and 60 were lost for good (2 of 2).
- **Control:** If the folder is moved while the gateway is stopped, the start is refused (2 of 2). So is the next start if the running supervisor made the stores itself (`FIRST=1`, 2 of 2).
- **Cause:** By reading, with which both controls agree. `Supervisor::assignment_for` passes `family_->id_of(store)` as the id for a new store. `StoreFamily::id_of` returns a random id if any store that was present at the start has the derived one, even that very store. A random id has no marks, so the empty store is admitted. Later starts see a present store under that number, and never ask for the old id.
- **Cure to try:** Have `id_of` return the id that the family already knows for that number.

## BC2. `holdfast detach` or a service's new name deletes the marks, and an old backup is then admitted

- **Kind:** Lost data and a wrong answer. **Script:** `detach_forgets_marks.py`.
- **Promise:** Rule 5 and P-store-7, whose exceptions are K2, V8, V20 and empty directories. The manual says that `detach` removes the daemon's files, but not that restores then pass, and it allows a service to change its name.
- **Trigger:** In one stop of the gateway, the operator runs `holdfast detach` and starts the daemon again, as a change of `mark` requires. Or the service is renamed by a reload (`HOW=rename`). A backup is put back in place before the gateway's next start. So it takes two operations, but no reboot and no `plain` start.
- **Seen:** The backup was admitted with no acceptance. A voucher that had been spent was spent again, and 40 of 50 answered payments never reached the back end, with none reported as damaged. That was so in 3 of 3 runs with a detach, and 2 of 2 with a new name. One earlier run, which left the newer records file in place, repeated the voucher and lost no payment.
- **Control:** If the daemon is only restarted, the backup is refused (2 of 2).
- **Cause:** By reading. `remove_files` in `src/daemon/admin/detach.cpp` and `Records::remove` delete `SERVICE.marks` with the version records. A restore in place keeps the birth times, so `Admission::verdict` has no evidence left. Purging the package deletes the marks too.
- **Cure to try:** Keep the marks through a detach and a service's removal, and look them up by the store's id under any service's name.

## BC3. A rollback to 0.4.0 with a message waiting shuts that address out of the other processes

- **Kind:** Hung sessions. **Script:** `rollback_shuts_address_out.py`.
- **Promise:** P-ops-12: gateways roll back as they upgrade. Only input that is waiting holds a new connection back.
- **Trigger:** Two steps processes share a port, as docs/steps.md describes. One is stopped in order while a step is out, and 0.4.0 is started on its store. That answers the message, and the terminal stays connected and idle.
- **Seen:** Of 20 new connections from that address, 6 to 10 had no answer, in 4 of 4 runs. That is about the share of the process which is still on this release. One run watched for 75 s, which is past the hold time. `holdfast verify` fails. Unlike CL11, this needs no loss of the table.
- **Control:** If this release is started again in place of 0.4.0, all 20 are answered (2 of 2).
- **Cause:** By reading. The new library has declared a debt for the stored message in the filter's table, and 0.4.0 never clears it. `LapsedDebts::list_recovered` forgives only for an owner with `has_named_debts`. That is the root of CL11 too, but the cure given there drops only presumed debts, and this one was declared.
- **Cure to try:** Drop every debt of a store, those of ended sessions included, once an owner that does not know of debts has recovered it.

## BC4. A `gateway-switch` that is interrupted and run again takes a bad release "back" to itself

- **Kind:** Other broken promise, which leaves a release that loses sessions in service. **Script:** `rerun_switch_keeps_bad_release.py`.
- **Promise:** P-ops-8: if the new program fails its watch, "the old one is brought back".
- **Trigger:** A switch is killed during its watch, and the operator gives the same command again. The release then resets sessions, because its `--max-memory` is too low. The script ran unchanged but for its folders, on a stand-in for systemd.
- **Seen:** The command said "bad did not serve the sessions well" and "bad is running again", exited with 1, and left the bad release running, in 4 of 4 runs.
- **Control:** Without the interrupted run, the good release comes back (2 of 2).
- **Cause:** By reading. `before` is the program that is enabled now, which on the second run is the new one. `take_back` returns to that, although the link `previous` still names the good one.
- **Cure to try:** Note that a switch is unfinished until its watch has passed. If `before` is the same program and unfinished, go back to `previous`.

## BC5. After a single store is moved into `store-0`, its old mirror is listed as the store, and is never erased

- **Kind:** Wrong answer and security. **Script:** `converted_store_lists_old_mirror.py`.
- **Promise:** P-ops-7, P-store-14 and P-sec-6.
- **Trigger:** A single `Server` with a separate mirror becomes `serve()`. The operator does what the refusal says, "move its files into DIR/store-0", and starts it with the same options.
- **Seen:** The gateway serves rightly. But `holdfast store rows DIR --mirror DIR2` lists a row that has been taken and omits the present one, with status 0. All 50 booked cards stay readable in the mirror after a clean stop, and `dry_run()` fails, in 4 of 4 runs. In the one run that asked, `store verify` looked only at the old files, and called the store repairable.
- **Control:** If the mirror's files are moved into its own `store-0` too, all is right (2 of 2).
- **Cause:** By reading. `check_stores` in `src/server/store_layout.cpp` looks for a single store only in the directory. `stores_in` of `src/cli/store_reading.cpp` and `dry_run` take the layout for a single store if either place has logs at its top.
- **Cure to try:** Refuse a mirror that has a single store's files as well, and name both moves in the refusal.

## BC6. `HoldfastNearALimit` stays quiet when the disk's room lowers the limit on records

- **Kind:** Other broken promise. **Script:** `small_disk_backlog_gives_no_warning.py`.
- **Promise:** P-ops-1. The alert says that a worker "is near its limit of memory, records or time". The metric itself matches its description.
- **Trigger:** The back end is away, and the store's disk has 600 MiB, with the default `max_record_backlog`. That is below the sizing rule, but a larger disk that other files have filled should behave alike.
- **Seen:** All 10 small terminals waited, with the backlog's ratio at 0.06 to 0.09 and no full disk reported. Neither `HoldfastNearALimit` nor `HoldfastDiskStalled` was even pending under a real Prometheus, in 4 of 4 runs. Only alerts of the stall itself came, such as `HoldfastInputUnhandled`, which blames a hung step. One earlier run did not manage to stop the input.
- **Control:** With a `max_record_backlog` of 50 MiB, the ratio passes 1 and the alert is pending (2 of 2).
- **Cause:** By reading. `HealthReport` publishes `max_record_backlog` as the limit, whereas `limit_for` in `src/engine/backlog.cpp` applies a lower one.
- **Cure to try:** Publish the limit that is in force.

## Another way into a known bug

KB19 does not need a daemon that is down. With the running daemon of 0.4.0, as "either order" of the upgrade allows, a full disk under the mirror left 10 of 10 terminals unanswered for 45 s (2 of 2 runs, and one control passed).
The changelog hints at that with the words "the new daemon". The script is `old_daemon_stops_one_copy.py`. A mirror that was merely deleted cost one exit of the worker, and all were then served.

## What held

- **Procedures under load.** `procedures_load.py` made 13 random walks with 823 steps. They included backups, restores and deletions of one copy, moves of the directory and the mirror, swaps of the two, first keys, changes of key, dropping the old key after a dry run,
  changes of workers and imitated reboots. Restarts were by kill, stop, standby and takeover. Two walks also restored one copy in place under the running gateway, 20 times. None of 99,417 payments was lost or damaged, no reply or row was wrong, and no start was refused.
  Rows were checked only within each boot, and the walks neither froze a process nor cut a link.
- **Damage.** Sixteen cases of a records file or `pieces` that was cut, emptied, changed or lengthened in one copy lost nothing, and `store verify` called each sound after the next start.
  A change of key and a first key lost nothing with one copy damaged, and reported exactly what was lost with both damaged. No clear payload was left after 10 s. Each ran once.
- **Both copies restored in place under a running gateway.** Four trials ended in a refusal, in reported damage or in no loss.
- **Marks.** After 256 abandoned stores on one host, each of four restored stores was still refused.
- **Holds.** An operator's hold of 600 s outlasted refused starts, a dry run, a failing `on_start`, a daemon's restart and a resume followed by a kill. The manual's move of `socket` and `state_dir` lost none of five sessions.
- **Steps with waiting messages.** All 48 acknowledged messages, some from terminals that had reset or closed, were handled once across a rollback to 0.4.0 (one trial) and an upgrade from it (two).
  Four more of twelve such trials, which shared one daemon, had their input left unread. That led to BC3. In three others a bad handler's sessions were reset before the change of release, which was not looked into.
- **Alerts, under a real Prometheus.** Of the 14 that were untried, `StoreCopyFailed`, `DiskStalled` (for a full disk), `StallingOften`, `TableFull`, `SelfTestFailed` and `MessagesUndelivered` fired on their real faults.
  `DaemonDown`, `TableFilling`, `InterfaceUncovered`, `SessionsUnprotected`, `InputCopyFull` and `NearALimit` became pending, and their waiting times were not sat out. `EventsSetAside` was not brought on, and `FilterNotUpgraded` was not tried. `alerts_tour.py` has most of these.

## Leads

- A takeover from an old copy of the directory is admitted if it shares the running gateway's mirror, although docs/server.md says that it is refused. Six of those under load lost and repeated none of 40,872 payments. The old supervisor keeps restarting its worker.
- A step that had been rolled back for about 34 s left `HoldfastEventsSetAside` not even pending, although it "counts as set aside" after 30 s (seen once).
- With `input_copy_mib` reloaded to 1 and a frozen gateway, 90 requests of 40 kB did not make `HoldfastInputCopyFull` pending within 4 s (seen once). Whether the copy was full was not checked.
- A daemon that starts with too small a `max_sessions` exits, and does not keep the running table as it does for `input_copy_mib` (seen once).
- By reading, an `accept-loss` file that is made beside a running gateway outlasts every switch by standby, never lapses, and goes into backups.
- By reading, no alert remains once the hold has ended for one store of several that cannot open, although its records and due rows wait.
- By reading, an ordinary backup of a store that has just gone quiet can miss its last records file and still reach the marks, as in FR3.
- Not tried: real systemd, packages and reboots, and changes of key with TLS sessions.
