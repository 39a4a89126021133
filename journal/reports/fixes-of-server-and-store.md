# A test of the fixes in the server layer, steps and the store

Ten finds are below, worst first. Each was seen on the unchanged programs at b0798d8, and each script passes with its trigger left out.
"0.3.0" gives the result of the same case on that release. Scripts that need both releases take its `bin` folder from `OLD`.

## Finds

### H9. One exception leaves an upstream deaf, while payments still go to it
**Trigger.** The first message from an upstream after a restart makes the handler throw.
**Seen** in 3 of 3 runs. In the next 12 s the upstream got 12 payments on the same connection, and the terminal got no answer. 0.3.0 reset the link, dialled again and answered 10. By the code it lasts a minute; the script does not wait that long.
**Promise.** A callback that throws costs its session a reset, and the upstream is dialled again. The manual admits the minute, but not that the link goes on sending.
**Cause.** `Probation::conclude` now waits a minute unless as many sessions have passed as have thrown. Upstreams are counted apart, so a lone upstream has no other that could pass. `upstream()` still gives the link that is set aside.
**Cure to try.** Have `upstream()` give nothing for such a link, and keep the wait of 2 s for upstreams.
**Script.** `upstream_set_aside.py`.

### H3. After one start on an old copy, no copy handles the sessions that ended by themselves
**Trigger.** Terminals reset during an outage, or the host reboots. The gateway is started on an old copy for a second, and then on the real store.
**Seen** in 7 of 7 runs, over the variants. Neither copy gave those sessions a message step or a closed step. Their acknowledged messages became `undelivered` rows. After a reboot that was every session. 0.3.0's real store gave all steps with `HOW=new` and `HOW=reboot`, though after the reboot its old copy gave closed steps too.
**Promise.** Every acknowledged message becomes a step, and each connection has a closed step, which is where an approval that never arrived is reversed. The manual says that the real store counts as stale; O1's account names only the hold time as what is left.
**Cause.** The old copy raises the mark, and `lost_by_another_copy` rescues only records that ended as `stale_store`.
**Cure to try.** Let a stale copy keep the mark that it found, with a note that it gave no callback for ended sessions. The copy that reaches that mark may then claim them.
**Script.** `wrong_copy_then_real.py`, also with `HOW=new` and `HOW=reboot`.

### H8. One damaged bit makes the real store stale
**Trigger.** One bit of the row `l` is flipped, and ten terminals reset during the outage.
**Seen** in 3 of 3 runs. The log said "the store is an old copy", no session got `on_close`, and the due row was stale. With a bit of another row flipped, all ten got it. 0.3.0 has no such row.
**Promise.** A damaged entry costs only its own sessions.
**Cause.** `Lineage` takes a missing row for a base of zero.
**Cure to try.** Keep the base in the batch header, or twice, or mark the bare sequence number too and fall back on that.
**Script.** `damaged_lineage_row.py`.

### H2. Three ways in which a restore now goes undetected
**Trigger.** A backup has a due row that the real store has since taken. (a) It is first started with `plain`. (b) The host was upgraded and rolled back, the backup was made under 0.3.0, and the new release starts on it. (c) The new release served, and 0.3.0 starts on the backup.
**Seen** in 3 of 3 runs of each. The row fell due without `stale`, so an application would reverse an answered payment. 0.3.0 alone detects (a). A first upgrade detects the restore.
**Promise.** An old copy's due rows are stale, and a restore gives no second payment.
**Cause.** (a) A plain opening has no marks, but draws a new base from the clock. (b) The mark of kind 0 is ignored once the new mark exists. (c) That mark is no longer written.
**Cure to try.** Keep the old base in a plain opening. Go on writing the mark of kind 0, and require both.
**Script.** `restore_undetected.py` with `HOW=plain`, `again` or `rollback`.

### H1. Terminals that reset and dial again pass the limit on waiting records
**Trigger.** The back end is away. Terminals send, get no answer, reset and dial again.
**Seen** in 3 of 3 runs. With a limit of 1 MiB, about 30 MiB waited after 8 s. It was 1.7 MiB if they stayed connected, and 1.2 MiB on 0.3.0, which dropped that input.
**Promise.** Past `max_record_backlog`, input waits.
**Cause.** `Link::blocked()` ignores the backlog for an ended session, and each new session is still read and acknowledged.
**Cure to try.** While the backlog is full, open new sessions with input paused, so that nothing of theirs is acknowledged.
**Script.** `resets_pass_the_backlog.py`.

### H6. A handler gets on_open for a new upstream before on_close for the old one
**Trigger.** An upstream resets while it has input waiting. Or the host reboots with another address.
**Seen** in 3 of 3 runs of each. In the second case `on_resume` and `on_close` of the old link come a hold time late. A handler that tracks its link as `tests/server/record_relay.py` does then believes for good that it has no upstream. 0.3.0 keeps the order in the first case, and never dials in the second.
**Promise.** A store has one connection for each upstream. The manual admits this order only for steps.
**Cause.** `Upstreams::is_free` is true while the old link still offers input or waits for its verdict.
**Cure to try.** For handlers, dial only after `on_close` of an ended link. Document the other case.
**Scripts.** `new_upstream_before_old_input.py` and `old_upstream_closes_late.py`.

### H4. A start for the wrong service forgets sessions that are still held
**Trigger.** A release is started with the port of another service whose hold time is shorter, and is rolled back after that time.
**Seen** in 2 of 2 runs. The daemon still held all 20 sessions, the store had dropped them, and no terminal was answered or reset in 8 s. On 0.3.0 all went on.
**Promise.** A rollback within the hold time saves the sessions.
**Cause.** `Resumer::has_outwaited_hold` uses the hold time of the service that it has reached. By reading, it also ignores `holdfast hold`.
**Cure to try.** End a foreign ticket of this boot only when the daemon says that no service has that session.
**Script.** `wrong_service_forgets.py`.

### H5. A left-over store retires with input that was kept for a person
**Trigger.** Two workers become one, and acknowledged input of the second store becomes `undelivered` rows.
**Seen** in 3 of 3 runs. The log said "store 1 is empty", and only 6 or 10 of 20 payments could be listed. The rows stay on the disk, but no process serves them.
**Promise.** Such rows stay until they are taken, and can be listed.
**Cause.** `Retirement::step` does not count them.
**Cure to try.** Name their number in that log line, and give the operator a tool that lists and removes them.
**Script.** `undelivered_rows_retire.py`.

### H10. The reference gateway keeps card data for ever after a restore
**Trigger.** A restored store has a stale session with part of a request.
**Seen** in 2 of 2 runs, and twice under load. The bytes were readable after two clean stops. 0.3.0 erased them.
**Promise.** Dead data is overwritten. The row is kept on purpose, but that gateway can neither list nor take it, and the handlers' manual mentions such rows only for a missing or failing `on_close`.
**Cause.** `Link::discard` keeps the input of every stale session.
**Cure to try.** The tool of H5, or an age limit for these rows.
**Script.** `kept_input_never_erased.py`.

### H7. A gateway and its standby pass an empty store back and forth
**Trigger.** Two workers become one, and a standby is started before the left-over store has retired.
**Seen** in 3 of 3 runs. Each retired the store 14 times in 35 s, with no end in sight. No upstream was dialled. 0.3.0 does not do it.
**Promise.** A left-over store has a process only until it is empty.
**Cause.** `review_retired` on each side takes the other's tenure as a reason to start a worker.
**Cure to try.** A standby should not follow a store again that it has itself retired.
**Script.** `retired_store_ping_pong.py`.

## What held
- Earlier testers' loads with checkers found no lost or repeated payment: three runs on handlers with 90 faults, three on steps with 417,000 payments (one with a stalled and full disk), one with a standby, and two with restores, whose only complaint was H10.
- The file of version records was deleted, zeroed, emptied, halved and filled with random bytes under load, each followed by a kill, with and without a standby. Every reply was exact (`records_file_under_load.py`).
- Steps went to 0.3.0 and back twice with 3,000 messages sent. Each was handled once, in order (`steps_rolled_back.py`).
- A release that always throws, started once or twice, lost no session in a rollback, nor in one to 0.3.0 (`bad_release_rolled_back.py`).
- A closed step comes at once when the step that sent to its connection is rolled back, and nothing spins meanwhile (`closed_step_waits.py`).
- A zeroed file of records gave damaged records, and the session resumed (`damaged_records_file_stops_store.py`).

## Existing tests that were changed
None was deleted.
- `server/test_old_copies.py` waits for an idle worker before its kill. The fix of K3 outdated the old form, and the assertions are the same. The wait avoids a needless `damaged` record, which K3's account admits.
- `server/test_store.py` needs `--encrypt-clear-store` and asserts the refusal without it, which is stricter. Waiting for killed workers cures a race of the test's own.
- `server/testbed.cpp` guards its send in `on_resume` with `can_send()`, since a session that is reset for crashing now gets that call. That is sound, but existing handlers that send there may need the same guard. Its other changes, and those of `testbed.py`, are additions.
- `steps/script.cpp` uses `send()` in place of `send_body()`, which now refuses a message over the framing's limit, and `framing_test.cpp` asserts that refusal. The bytes sent are the same.
- `steps/test_languages.py` exempts `add_unacknowledged`, which only Java has. This is looser by one name. The old test was not wrong: it noticed a new public method.
- `steps/test_steps.py` moves two helpers and gains assertions. `plain.py` gets one step through the iterator, and gains cases. Both are as strict or stricter.
- `steps/test_switch.py`, `steps/script_bed.py`, `store/key_test.cpp`, `store/lease_test.cpp`, `store/disk.*` and the build files only gain cases or hooks.

## Leads
- `Loop::open` compares the number of links with the limit on descriptors, and now does so for connections from an outage too. Ended links that wait for their closed steps count, so a mass redial after an outage may be reset while descriptors are free. It needs over 10,000 sessions, or a lower limit on open files.
- `require_same_records` refuses the whole store if the kept file has no readable record in the overlap. Damage, or erased released records, might cause that with no second store. I did not hit the moment at which a log and a file overlap.
- An `on_records` that sends or writes a row frees no room on a full disk, so the disk would stay full for good. `docs/server.md` still says that delivery frees room.
- `undelivered` rows are in the application's key space, so a program that lists all its rows meets keys that it never wrote. They have no limit in number.
- A stop that delivers its last records to an upstream, TLS input of ended sessions, and real disk errors were not tried.
