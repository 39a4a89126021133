# K65. The checkers accept long stalls

Status: partly fixed

**Found by** a reading of the project's journal, documents and tests, by a model that had not written them.

**The audit** judged waits only in the two trials that have one fault at a time, and only for prompt terminals. `waits.py` now judges every wait of every trial. It fails a terminal that waits
over 3 s while no fault is in progress, or 10 s if its own sending is slow. After a bad link the time starts when any TCP's backed-off timer would have fired.
`test_a_long_wait_with_everything_up_is_caught` shows the rule. The short trials meet such waits by chance, so there they are expected failures.

**What it found.** 13 of 42 trials had such waits, 97 in all. Those that I traced have known causes.

| Waits | Longest | Cause |
|---|---|---|
| 25 corked terminals | 114 s | Not traced again. It fits [K34](K34-corked-peer-waits.md). |
| 53 in `paced`, all without timestamps | 11.6 s | A request is lost just after the recovery, and the timer is still backed off: [K33](K33-backed-off-timer-stays.md). |
| 1 upload without timestamps | 55 s | The same, for input that a partition had lost. |
| 3 in `impatient` | 14 s in all | No link lost anything. The host dropped a segment during a resize ([A6](A6-upload-crawls-after-resize.md)), and the timer was backed off. |
| 15 others | 41 s in all | In the two that I traced, input or a FIN was lost with the table, and no pulse made the peer send it before its timer. |

**The drill's tests** now assert the required resume time on two shared links, in `tests/drill/test_paced_recovery.py`. Both are expected failures: [K60](K60-deleted-test-of-the-backlog.md) and [K55](K55-pacer-on-slow-links.md).

**The drill's verdict** ignored waits, so a terminal could wait for minutes in a run that passed. It now counts each wait of over 3 s with no fault in progress, and fails if one is over 10 s.
We chose two limits because the drill shares its machine with what it measures, and a busy machine alone can hold a reply up for seconds. Classes whose link or own habits explain any wait are not judged.
`test_a_long_wait_that_no_fault_explains` stops the gateway behind the drill's back, and without this change that run exits with 0. `test_the_packages_run_the_main_job` now also asserts the required resume time
for each of the main job's six faults, and that no wait is over 3 s. A busy machine can miss those two, so they may fail as expected.

**The simulation** checks the pace after a table loss in an outage, for a Linux peer with nothing in flight. That found [N1](N1-answer-kept-from-the-socket.md) and [N2](N2-probe-data-waits-for-the-timer.md).

**Left.** `tests/wire/test_random.py` still adds a peer's backed-off timer to its limit, and moves throttled BBR peers to Reno.
