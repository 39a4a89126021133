# A test of the fixes to the server layer, the store and the version records

This covers the fixes to H3, F6, F8, H5, V1 to V10, Q2 and Q6 to Q9. Every find was seen on unchanged programs at commit ca129d7, and each script passes with `CONTROL=1`.
The scripts that involve release 0.3.0 take its `bin` folder from `OLD`.

## Finds

### X1. A restart after going back from an old copy loses acknowledged messages

**Trigger.** An old copy is started by mistake, and resets the sessions that it lacks. The operator goes back to the real store, which is restarted once more while the inherited steps are out.

**Seen.** None of five acknowledged payments got a message step or a closed step, in 4 of 4 runs. They were kept as undelivered rows. Without the last restart all five got both.
Release 0.3.0 gives the five message steps. One such session is enough to do the same to sessions that were opened after the way back and ended during the restart (0 of 5, in 2 of 2 runs).

**Promise.** An uncommitted step comes again after a crash, and the sessions that a mistake has reset get their callbacks.

**Cause.** Since H3's second fix, `claim_end` takes the version out of the record. `Case::final_error` needs that version to see that the `stale_store` which the table repeats was another copy's
verdict. The real store now takes it for its own, and `Resumer::judge` then distrusts the whole store.

**Cure to try.** A claimed record says `aborted`. Let that overrule the table's `stale_store`, with or without a version.

**Scripts.** `restart_after_going_back.py` and `restart_after_going_back_taints_rest.py`.

### X2. A trial with `plain` makes the only store an old copy

**Trigger.** A store of 0.3.0 is opened by this release with `plain`, goes back to 0.3.0, and is then upgraded. No copy of it is ever made.

**Seen.** The store was called an old copy. Five sessions that ended during the upgrade got no message steps and no closed steps, in 4 of 4 runs.

**Promise.** A session that ended during the outage gets its callbacks unless the store is an old copy.

**Cause.** A plain opening leaves `start` at zero and sets `frozen`, which 0.3.0 never changes. Since V3's fix, `is_behind` compares `frozen` with the bare mark, which 0.3.0 has moved on.

**Cure to try.** Note where the plain openings ended, so that a store which has served since can be told from one that has not.

**Script.** `plain_trial_makes_store_stale.py`.

### X3 and X6. The store remembers the wrong service's hold time

**Trigger and what was seen.** A gateway is started by mistake on another service's port.

- X3: that service holds for 2 s, and the gateway is restarted once. Its rows fell due, and a rollback after about 6 s of the sessions' own 60 s reset all five terminals, in 3 of 3 runs.
- X6: that service holds for an hour, and the gateway accepts one connection. After the rollback to a service that holds for 2 s, rows that were due after 3 s had not come in 70 s, in 2 of 2 runs.
  By the code they wait for the hour. The wait was at most a minute before this fix.

**Promise.** A rollback within the hold time resumes the sessions, and stored rows are held back for that hold time.

**Cause.** `Lineage` saves the hold time of whichever service it has reached.

**Cure to try.** Keep the hold time with each session's note, or leave the saved one alone while the store has another service's sessions.

**Scripts.** `wrong_service_shortens_wait.py` and `wrong_service_delays_rows.py`.

### X4. After a mistaken start, a dry run points at the wrong copy

**Trigger.** An old copy is started by mistake and stopped. The operator makes a dry run on each copy.

**Seen.** The real store got "this is an old copy" and "3 of 8". The backup got "3 of 3" and no warning, in 3 of 3 runs.

**Promise.** None is broken to the letter, since a start would call the real store stale too. But the manual says to go back to the real store, and this tells the operator not to.

**Cause.** `Milestones::are_beyond` does not read the notes of displaced copies.

**Cure to try.** Say that this copy was displaced by an older one, and may be gone back to.

**Script.** `dry_run_after_mistake.py`.

### X5. A note that outlives a rollback to 0.3.0 lets a wrong successor in

**Trigger.** This release is started with `plain` and rolled back to 0.3.0, which resumes the sessions. Later this release is started with `plain` and `--take-over`.

**Seen.** It was not refused, and all five terminals went unanswered, in 3 of 3 runs.

**Promise.** A successor that could not resume the stored sessions fails while its predecessor still serves.

**Cause.** Release 0.3.0 keeps section 259. Since V4's fix, `count_store` takes it to mean that the running server cannot resume the session either.

**Cure to try.** Put the session's version in the note, and ignore a note whose version has been passed.

**Script.** `rollback_from_plain.py`.

### X7. A fenced owner pays again if the records are deleted and the daemon restarts

**Trigger.** An owner on bare sessions hangs with a session's first request. The file of version records is deleted and the daemon is restarted, in either order. A successor takes over, and the first owner wakes.

**Seen.** The successor got the session as new and paid. The first owner's `confirm()` succeeded, and it paid too, in 4 of 4 runs. Release 0.3.0 does the same.

**Promise.** A fenced owner cannot confirm.

**Cause.** The new daemon does not have the deleted file, so it cannot revoke the record as Q6's fix does. The file is sound, so the owner does not ask the table as Q9's fix does.

**Cure to try.** Ask the table at a session's first confirmation.

**Script.** `fenced_owner_after_daemon_restart.py`.

### X8. A stop that has to kill a worker reports success

**Trigger.** A serving worker hangs, and the gateway is stopped.

**Seen.** The gateway exited with 0 and logged nothing about it, in 2 of 2 runs. The manual promises a failure only for a full disk, so this is a gap in V10's fix and no broken promise.

**Cause.** `stop_workers` counts a death by a signal as clean, even by its own SIGKILL.

**Cure to try.** Count that as a failure, and log it.

**Script.** `stop_of_hung_worker.py`.

## Documented costs that are larger than they sound

- A kill just after a burst of payments, followed by a start with `plain`, handed over 39 of 40 answered records as damaged, in 2 of 2 runs. Release 0.3.0 gives all 40 as good. After a clean stop, or 3 idle seconds, all were good (`plain_doubts_records.py`).
- A table loss just after the file of records is zeroed reset 77 to 100 of 100 busy sessions. Q9's account names this cost, and 0.3.0 loses all 100 (`ruined_records_under_load.py`).
- With `plain`, one connection of about 12,500 was reset while left-over stores closed their listeners. With protection, none of about 12,800 was (`spare_stops_listening.py`).

## What held

- The finders' scripts for V1 to V4, V6, V7, V9, V10, Q2 (with six sequels), and Q6 to Q9 now show the promised behaviour. So does V8's `plain` case. Its other case fails, as its account says. V5's memory grew by 37 MiB, as its account says.
- An old copy that committed messages without a reply did not make the real store commit them again, whether the terminals left or stayed (`both_copies_pay.py`).
- After a restore that was meant, the steps of ended sessions came again after a kill, with and without a table loss (`crash_after_restore.py`).
- Sixty stops under load, with standbys and takeovers, lost no session and gave no false failure (`stops_under_load.py`).
- A change of `user` under 300 busy sessions lost none with a takeover or after a dry run. With a standby, all 300 were resumed (`user_changed_under_load.py`).
- A zeroed file of records under load lost no session, alone, with a resize or with a dead daemon.

## Existing tests that were changed

I read these changes, and did not run the tests.

| Test | Verdict |
|---|---|
| `test_a_spare_store_lets_go_of_its_process_...` | F6's fix outdated the expected FIN. The successor adds a crash and a late answer, and is as strict. |
| `test_killed_at_a_step_of_a_sessions_life` | The old one had a race. The new one accepts a refusal of the first connection at any step, though its comment speaks only of the store's opening. That is slightly looser. |
| `test_a_session_that_ended_by_itself_survives_starts_on_old_copies` | An expected failure now has to pass, which is stricter. No test restarts the real store while inherited steps are out and the table still has the old copy's verdict, as far as I saw. |
| F6's known test, now in `test_upstreams.py` | It also asserts that no FIN comes. It no longer has requests that were sent before the change of workers, which is a small loss. |
| H5's known test, now part of `test_a_left_over_store_keeps_its_worker_...` | The old one asked that one connection list every store's rows. The new one redials until it has reached each worker. That is weaker, but it is what holds with an unchanged number of workers. |
| `test_an_old_store_with_the_same_offsets_...` in the drill | Only its times have changed. |
| The known tests of B17, K7, K39 and A2 | Each has a successor among the ordinary tests. I did not compare their bodies. |
| `testbed.cpp`, `testbed.py`, `faults.cpp`, `ledger_steps.py` | They only add to the fixtures. Marking doubted records makes the existing comparisons stricter. |

## Leads

- `keeps_foreign` takes a ticket for another service's only if a day is longer than the hold time. A mistaken start on a service that holds for a day may therefore end the upstream's session for good.
- Release 0.3.0 probably keeps the flag `kGivenUp` too, so a later upgrade may reset a session that has long been served again.
- An old copy claims a session's end before its closed step commits. If it is stopped then, neither copy may finish that step.
- A start for another service gives an old copy a new base, which may let it pass for current once its sequence number has caught up.
- I did not test F6's left-over store with an upstream, or V1's fix with TLS.
