# A second test of the operator's procedures, the server layer and the store

Ten finds are below, worst first. Each was seen in 3 of 3 runs on the unchanged programs, once at 563a749 and twice at 96e750c, and each
script passes with its trigger left out. Results for 0.3.0 are from one run each. Scripts that need that release take its `bin` folder
from `OLD`. The causes were read in the code, and no cure was built.

## Finds

### V2. A restored store forgets that it is stale at its second start, and pays twice
**Trigger.** A backup is restored across a reboot. The host's address comes late, and the gateway is restarted before it comes.
**Seen.** The first start logged that the store was an old copy. After the second, five payments that the real store had committed became
steps again, and five closed steps came. Without the restart there were none.
**Promise.** A restore gives no second payment, and a stale store's ended sessions get no callback.
**Cause.** The first start raises the mark, but cannot judge sessions whose tickets are foreign, and leaves them stored as they were. Only
`Resumer::store_is_stale_` remembers the verdict. The next start finds the store current. By reading, a worker's crash does the same, as does
a restart within the hold time on a host whose address has changed.
**Cure to try.** In the first batch, save a flag with each session that is still unjudged, as `mark_stale()` does for rows.
**Script.** `stale_verdict_forgotten.py`.

### V4. One session from a mistaken start bars every standby and takeover
**Trigger.** A release is started on another service's port, accepts one connection, and is rolled back. This is the mistake of H4.
**Seen.** The daemon held no session any more. A standby and a takeover were both refused, with "could not resume 1 of the 2 sessions". After a
restart, a row with a delay of 2 s had not fallen due in 8 s. On 0.3.0 all three worked. By the code, rows wait a minute after each start, and
this lasts until a worker has run for a whole day. A gateway that restarts daily never gets there. `gateway-switch` needs a standby, and a
takeover is the remedy for a frozen gateway.
**Promise.** A standby or a takeover replaces a gateway whose options it shares, and a delayed row falls due.
**Cause.** H4's fix keeps the foreign ticket for a day, which `has_outwaited_hold` counts from each start. `rehearse_store` and
`has_unjudged_sessions` count that ticket all the while.
**Cure to try.** Save when a ticket was first found foreign, and count from then. Let a successor pass over tickets that its predecessor has
already found foreign, and let rows wait for them only once.
**Script.** `foreign_session_bars_standby.py`.

### V5. With the back end away, a reset for `max_memory` frees nothing
**Trigger.** The backlog of records is full, and 400 terminals send 400 kB each to a worker that may hold 8 MiB.
**Seen.** About 370 sessions were reset, and the worker's memory still grew by 145 to 148 MiB. On 0.3.0 it grew by 14 MiB. In one run on steps with
a stalled application (`HOW=steps`) it grew by 42 MiB, and by as much on 0.3.0.
**Promise.** `max_memory` bounds what sessions hold, and four times that is enough for a worker.
**Cause.** Since H1's fix an ended session's input waits for the back end, and `MemoryBudget::count` leaves ended sessions out. So each reset
makes room for another session to fill.
**Cure to try.** Count ended sessions. Over the limit, stop reading and acknowledging, since a reset no longer helps.
**Script.** `reset_frees_no_memory.py`.

### V3. After a failed upgrade, the next one calls the only live store an old copy
**Trigger.** The operator stops 0.3.0, copies the store, tries 0.4.0, and goes back to 0.3.0 on the copy. That serves 105 new terminals, and is then
upgraded in the usual way. The manual advises against going back by a copy, but names only resets at that moment as the cost.
**Seen.** None of five sessions that ended during the second upgrade got `on_close`, and all five new due rows were stale.
**Promise.** An upgrade loses nothing, and the copy that served last is current.
**Cause.** The first try left a mark of the new kind. Release 0.3.0 never moves it, and the copy has no base with which to reach it.
**Cure to try.** Keep a copy of the mark of kind 0 that only the new release writes. If the two differ, 0.3.0 has served since, and kind 0 alone should
decide. At the least, let the changelog say how to clear the marks.
**Script.** `upgrade_calls_store_stale.py`.

### V8. A restore reports fewer lost records than it loses
**Trigger.** Forty answered records wait for the back end. The backup that is restored is from before a change from one worker to four. Or it first
serves 30 payments with `plain` (`HOW=plain`).
**Seen.** In the first case 9 were reported as damaged, and 31 terminals were not reset in the 3 s that the script waits. In the second, 10 were reported. The control reported 40.
**Promise.** For each record that the back end had not taken and the copy lacks, `on_records` gets one that is damaged. The manual admits the
terminals' wait for a missing store, but not the silence about its records.
**Cause.** Nothing reads the marks of a store that the directory lacks. In the second case `report_lost_records` takes the plain opening's records
for the missing ones, since it compares only numbers.
**Cure to try.** Treat a store with `frozen` set as forked. For missing stores, have the daemon name marks that show waiting records and have no owner, or
state the limit in the manual.
**Script.** `lost_records_unreported.py`.

### V7. After an earlier restore, there is no way back from a mistaken start
**Trigger.** A store was restored, and has served since with no restart. In an outage five terminals reset. The same backup, which has no session, is
started by mistake, and then the real store.
**Seen.** None of the five got `on_close`. On 0.3.0 all did.
**Promise.** Sessions that ended by themselves get their callbacks, unless the old copy resumed a stored session.
**Cause.** `Lineage` has one note of a displaced copy. The first restore's note is still there, and a copy that was opened before it does not replace it.
**Cure to try.** Keep the latest note as well as the first, and clear both when either copy returns. Or add this case to H3's account.
**Script.** `second_restore_no_way_back.py`.

### V6. The dry run, which the README gives as the way to avoid H3, prefers the old copy
**Trigger.** The backup's sessions have been idle since it was made, and later sessions ended in the outage. That is the case that H3 leaves open.
**Seen.** The old copy gave "3 of 3 sessions could be resumed", and the real store "3 of 8". Both exited with 0. A start on the copy then called it old.
**Promise.** The README's "Make a dry run before you start a copy".
**Cause.** `count_store` never reads the marks.
**Cure to try.** Judge the store there as `Lineage` does, and fail or say that it is an old copy.
**Script.** `dry_run_passes_old_copy.py`.

### V1. A terminal that dials while the backlog is full is called silent
**Trigger.** `on_open` sets a timer of 3 s. Terminals dial while the backlog of records is full, and send at once.
**Seen.** The timer ran for all ten, and the handler closed them. Ten that had dialled just before were all served. 0.3.0 also runs the timer, but did not promise otherwise.
**Promise.** A session's timer waits while the backlog of records keeps its input back.
**Cause.** H1's fix leaves such a session unread, and `Link::timer_expired` asks only whether read input is waiting.
**Cure to try.** Postpone also while `is_left_unread()`.
**Script.** `timer_of_unread_session.py`.

### V9. One damaged bit makes step numbers repeat
**Trigger.** One bit of the row `n` is flipped while the program is down.
**Seen.** Committed steps had the numbers 2 to 22, and after the restart 1 to 20. The log said only that up to one row was lost. 0.3.0 does the same.
**Promise.** No two committed steps of a store have the same number.
**Cause.** `vouched_for` in `Lineage` ignores damage, and a missing row counts as zero.
**Cure to try.** Let the numbers jump whenever the store is damaged.
**Script.** `damaged_row_repeats_numbers.py`.

### V10. A stop on a full disk exits with 0
**Seen.** The worker logged that it could not save the last changes, and the reference gateway exited with 0. 0.3.0 does the same.
**Promise.** The manual and the changelog say that such a stop fails.
**Cause.** `Supervisor::stop_workers` drops its workers' exit statuses.
**Cure to try.** Have `serve()` return 1 if a worker failed to stop, or had to be killed.
**Script.** `stop_on_full_disk_succeeds.py`.

## What held
- Seven runs of 90 s put procedures in random order under 271,000 payments through an upstream (`procedures_under_load.py`). They had restarts, standbys,
  takeovers from frozen gateways, killed workers, one to four workers, first keys, changes of key, and dropping the old key after a dry run. Some added a full
  backlog, a full disk, table losses, resizes, packet loss, and terminals that reset once acknowledged. Three mixed gateways and daemons of 0.3.0 and 0.4.0
  in both directions. No payment or record was lost or repeated, and no store was called stale. One session of 43,000 had no `on_close` when its run ended.
  That run had just moved the table, which fits A10, but I did not trace it.
- A disk that waiting records had filled recovered with every record after a kill, a stop, a standby, a takeover and a first key (`full_disk_restart.py`).
- 120 single flipped bits, with and without a key, gave no wrong byte, no refused store, no false "old copy" and no record lost in silence (`one_bit_of_damage.py`).
- Twelve restores of copies that `cp -a` made of a busy store all started, and each terminal was exact or reset (`hot_backup.py`).
- A long hold, `check` and the other commands worked across an upgrade and a rollback of the daemon (`hold_across_releases.py`).

## Existing tests that were changed
None in `tests/server` or `tests/store` was deleted since 7e9811e.
- `server/test_old_copies.py` waits for an idle worker before its kill. K3's fix outdated the old form, and the assertions are the same.
- `server/test_store.py` asserts that a clear store is refused under a key, waits for killed workers, and gains a test. It is stricter.
- `server/testbed.cpp` guards one send in `on_resume` with `can_send()`, which F9's fix requires. Its other changes, and those of `testbed.py`, are additions.
- `store/disk.cpp`, `store/disk.hpp`, `store/key_test.cpp` and `store/lease_test.cpp` only gain hooks and cases.

## Leads
- A backup that is first started for the wrong service sees no marks and draws a new base, as a plain start did before H2. If it then outruns the bare
  sequence number, it should pass for current.
- Ended sessions that wait for the back end count against the limit on descriptors. A worker with over 10,000 terminals that each reset and dial again should refuse some.
- A rollback to 0.3.0 while the backlog is full should drop the acknowledged input of ended sessions. The changelog does not say so.
- The checks of a standby or takeover do not include `require_same_records`, or a handler's refusal of a store with waiting messages.
- A mistaken `--take-over` on a backup's directory makes no checks, since that directory is free, and should fence the real gateway.
- A record that crashes `on_records` has no guard, so it should end the worker at every start.
- The packages, `gateway-switch` under systemd, TLS, real disk errors and power cuts were not tried.
