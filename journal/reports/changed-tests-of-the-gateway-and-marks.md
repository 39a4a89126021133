# A reading of the tests that the gateway and the marks changed

This is a reading by a model that had not written the changes. It covers each change to an existing test, checker, simulation, judge or workload from f9bd0848 to ba314c1c, and more briefly those from release 0.6.0 to f9bd0848 that removed lines. Nothing was built or run, so every verdict rests on reading. Paths are under `tests/` unless they begin with `apps/` or `bench/`.

## Mistakes

Both were mended in e16218a0. The three tests then passed against the real 0.5.0 and 0.6.0.

| File | Change | Verdict |
|---|---|---|
| `releases/test_from_0_5_0.py` | Commit 452f0d01 made a shared function of the upgrade, and misspelt its variable as `HoldFAST_BUILD_DIR`. | **Eased by accident.** No old program was started. The upgrade from 0.5.0, and the new one of a busy host from 0.6.0, ran the present build against itself. The cure is the right spelling. |
| `order/tills_and_book.py` | Since 39ffcd7c its configuration always has `doubt_seconds`. | **Broken.** `releases/test_order_with_0_5_0.py` gives that file to the daemon of 0.5.0, which refuses unknown keys. The cure is to leave the key out there. The surveys `finds/engine/survey_backlog.py` and `survey_nat.py` meet the same refusal when they stage an upgrade, which no case in the index does. |

## The marks

| File | Change | Verdict |
|---|---|---|
| `engine/checker.cpp` | A mark is not needless within the time of doubt, and is required there. | As strict. Only the check against needless marks changed. The checks of time-outs and redials still apply to marked events, with the same exceptions as before, and `engine.catches_EN15_in_doubt` plants a missing wait. The old variants have no time of doubt. |
| `order/`, `python/conftest.py`, `java/test_binding.py`, `front/test_commands.py`, `finds/engine/kit.py`, `finds/ledger/load.py`, `finds/clients/deaf_terminals_payment_is_passed_unmarked.py` | They set `doubt_seconds = 0`. | As strict, since a mark then excuses what it did before. A search for every reader of a mark found none that excuses an overtaking and runs with the default by accident. The audit, the drill and `bench/payments` read no marks. The exception is the ledger's load under the daemon of 0.4.0, which cannot take the key. |
| The default of 30 s | It is new. | `daemon/config_test.cpp` asserts the value, and `engine/doubt_test.cpp` uses it. The kernel tests of the rule use 3,600 s and 1 s. Only cases in `finds/` judge marks at 30 s on a real kernel. No test requires the marks under an older daemon, where the library supplies the default. |
| `finds/engine/waiting_unprotected_payment_is_overtaken.py` | A mark no longer excuses an overtaking. | Stricter, and needed, because all unprotected input is now marked. |
| The accounts of BP6, BX4 and BX5 | They went from open to partly fixed. | Their old cases may now pass or fail. Each has a case that must hold, so the fixed part is guarded. |

## The gateway's simulation

`engine/gateway_checker.cpp` has three new excuses for a time-out that passes a timely answer. Each applies only to a kind of answer that the old workload lacked, so an ordinary answer is judged as before. One answer in 11 is now given up, and up to one in 7 moves twice, so the same number of schedules has fewer ordinary ones. The checks for swapped payments and for an answer's own mark are new.

| Excused | Verdict |
|---|---|
| The answer was given up, and the time-out is marked. | Sound. That answer is never handled, and the manual promises the mark. |
| The answer moved twice, with or without a mark on the time-out. | It excuses a wrong order that is a known bug, [GW5](../bugs/GW5-second-move-escapes-the-watermarks.md). The answer's own mark is required. The excuse should go with that bug. |
| A terminal relayed the answer, and the time-out is marked. | **Too wide.** That variant, `--senders`, marks everything for 30 s after each fault, so it checks no order for those answers then. The manual says that a row waits up to 5 s for a terminal's buffer. The excuse should require that wait, as the one for an issuer without a sign-on does. It now does: that row, or an earlier one that met the same backlog, must have waited 5 s. Requiring it of each row failed 1 of 200 schedules, at 4.7 s, which the manual allows. |

## Crashes

| File | Change | Verdict |
|---|---|---|
| `engine/checker.cpp`, `finds/engine/slow_steps_keep_a_crash_loop_going.py` | A deadly step may cause 7 crashes where it was 6, and EN11's case 4 where it was 3. | **Eased,** and justified. A first fault [now changes nothing](../finding-the-deadly-step.md), which costs exactly one more. The changelog says so. The limit for handlers and EN11's limit on the stall are the same. |
| `engine/schedule.cpp` | Every fault names the deadly step's thread. | **Eased.** This is the best case of the new rule. Faults without such a thread are left to `suspects/`, which allows 12 of them for one message, and which does not use this checker. So the search by halves is not checked for lost or repeated events under faults of the disks. |
| `engine/blame_test.cpp` | A suspect of one fault is watched, where it was put off and run alone. | As strict for the new rule. Two faults alone still set a message aside, and new cases cover putting off and running alone. |

## The drill

| File | Change | Verdict |
|---|---|---|
| `apps/drill/judge/acknowledgments.cpp` | An ACK may cover a FIN that no batch names. | Promise 1 is judged as the guarantees of 0.6.0 state it. The end of both streams must be durable, and the terminal must have sent its FIN at exactly the durable offset. Three new cases show that this excuses no byte of data, and nothing before the sync. |
| `apps/drill/judge/verdicts.cpp` | A RST or FIN is excused once an impatient terminal has left. | It affects only classes with `patience_s`, which is new. The first disturbance of a flow is the one that is judged, so a later one hides none. |
| `apps/drill/judge/excuses.cpp`, `long_waits.cpp`, `incident.hpp`, and `apps/drill/terminals/` | They know of several hosts. | The same for one host. A fault excuses nothing at a host that it spared. |

## TLS and the rest

| File | Change | Verdict |
|---|---|---|
| `tls/channel_test.cpp`, `tls/test_endings.py` | Tickets, a long talk and acknowledged bulk no longer prove acceptance. | Stricter about loss. The old test that output is dropped for a silent upstream remains, under `assume_acceptance`, and the changelog gives that step. TL5's case still must hold, since its account is now fixed. |
| `bench/payments/trial.py` | A route may have no issuer. | The old routes keep their audit and their count of one link. |
| `engine/places.cpp`, `store/disk.cpp`, `simulation/application_resume.cpp` | They also read through a follower, fail a mapped read, and redo a splice. | Stricter. Each seed of the first still runs as before. |
| `store/damage_test.cpp`, `steps/framing_test.cpp`, `java/Binding.java` | The format and the width that must be refused are higher. | As strict, since the old values are now valid. |
| `steps/test_languages.py` | It leaves out `rows_from` and `break_off`. | Justified. The other languages pass the first as arguments, and C has the second in another header. |
| `steps/test_switch.py`, `qemu/test_systemd.py`, `journal/sessions_test.cpp`, `engine/blame_file.py`, `java/switching.py`, `examples/` | They follow a new argument, port, field or layout. | As strict. The Java switch must now have one link for all workers, and the FIX test waits for a second heartbeat. |

## The product

These commits were read for a way to lose data or to give a wrong answer, and none was found.

| Commits | What was checked |
|---|---|
| 815a17ef | A live heir cannot be older than the debtor, because the daemon removes an owner from the filter before it activates the next. |
| 3b6dc01d, 9494725a | `kMayRedo` shares a bit with `kReplyFollows`, which no settle call of 0.6.0 sets. Only the session's owner can ask for a redo. The reply acknowledges no more than the commit point. |
| 12d53788, c491a6bd, 41ca929c | The dropped pages include the rewritten batch. Skipped bytes lie before the last entry's start, and their offsets are still checked. |
| b5afa76c | A standby does not notice damage to the mirror's earlier batches, so those have one good copy until the next checkpoint, as under its predecessor. |
| 452f0d01 | A worker whose seat has another store is still refused, also where the marks are gone. |

## Not read

The new test files, the cases that were only added to old ones, and all other product commits were not read or only skimmed. Whether the planted bugs with fixed seeds are still caught under the new workloads was not tried.
