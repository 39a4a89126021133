# A second reading of the tests that were changed for 0.6.0

A model that had not written them read the removed and altered lines of every existing test, checker and simulation from 8d182c93 to 9ddc6911, apart from `tests/finds`, and five files that had changed between 5c613f5 and 8d182c93. It built and ran nothing, so each verdict rests on reading. Most changes are as strict, or replace a test that asserted a bug. Nine were easings with no sufficient reason. Six of those were mended during the reading, and the first three in the table still stood at 9ddc6911. The fourth row is a protection that was removed along with its tests. Paths are under `tests/`.

| File | Change | Verdict |
|---|---|---|
| `server/test_mishaps.py` | The issuer's whole backlog now fits in its send buffer (b35088b3). | **Eased.** The old workload showed what is left of CH2: a timer overtakes a blocked writer's answer, unmarked. Keep it as an expected failure. |
| `engine/sender.cpp` | Every byte counts as arriving later, by four delays for each window (b10f0f6e). | **Eased.** A time-out can overtake an answer that a first flight would have brought up to 1.4 s sooner. Charge only the bytes beyond the free window. |
| `order/test_debts.py` | The two handler cases of the reset at a resume are gone (a1d6215b). | **Eased.** They had a race, but nothing replaced them, so LG2 could return for handlers alone. |
| `order/peer_backlog_test.cpp`, `order/late_input_test.cpp` | The tests of the estimate of a backlog went with it (37909bb5). | Justified by BF4, at a recorded cost: no backlog is waited for if the peer is unprotected or the filter is older. |
| `engine/checker.cpp` | Any session's failure excused a marked time-out that overtook an upstream's answer (ca3eb1e1). | Eased, and mended in 69dfc3d8. Only a limit or an upstream's failure excuses that now (KB1). No check requires the late answer's own mark. |
| `engine/schedule.cpp` | A third of the seeds, one pinned seed among them, got an `order_limit` (ca3eb1e1). | Eased, and mended in 69dfc3d8. The limit has its own schedules. |
| `java/test_netty_delays.py` | L10's limit went from 5 s to 20 s (e1573d1a). | Eased, and mended in 46835c62. |
| `java/test_netty_delays.py`, `java/test_netty_known.py` | U90's time-out went from 0.3 s to 2 s (e1573d1a). | Eased, and mended in 46835c62. The old case is an expected failure again. |
| `simulation/tcp_input.cpp` | The echo check was narrowed for the peer as well as for our socket (598bd2a0). | Eased, and mended in 6fd7fb0c. |
| `order/test_deadlines.py` | The stall of 7.5 s no longer outlasted the wait for a terminal, which had become 30 s. | Weakened with no edit, and mended by `Waits.ARowOutwaitsAnyStepOfAnUpstream`. |
| `engine/checker.cpp` | An upstream's message may crash six processes in place of two, and any message one more after each start that may be mended. | Justified by KB1 and EN7. A new check forbids a hasty reset. |
| `engine/blame_test.cpp`, `server/test_blame.py`, `steps/test_deaths.py`, `steps/test_steps.py` | A reset is expected only after the time for a rollback, which the tests skip. | Justified by EN7. |
| `python/test_blame.py`, `examples/test_resp_counter.py` | The same for Streams. Two expected failures are now plain tests. | Justified by U82 and Y86. |
| `order/test_connections.py`, `order/test_deadlines.py`, `order/input_horizon_test.cpp` | Input that is paused or set aside keeps its place, and the wait of 5 s is a setting. | Justified by KB4, KB5 and CL9. |
| `server/test_features.py`, `server/test_blame.py` | A second terminal dials from another address. | Justified by KB4, since it would now wait behind the first. These tests no longer cover a shared address. |
| `engine/endings_test.cpp` | A new link waits for a failing close. A reset may take 2 s, and an inherited pause holds nobody back. | Justified by EN5, BK10 and BK11. |
| `client/forwarding_test.cpp` | The third peer gets its turn before the payment is consumed. | Justified by CL3. The assertion is the same. |
| `protocol/echo_test.cpp` | A silence earns no echo, and our socket lacks one only while a retransmission is in flight. | Justified by CO13 and BL3. |
| `protocol/queue_test.cpp`, `protocol/states_test.cpp` | Pacing shuts no open window and withholds no answer. | Justified by CW1 and BA2. |
| `wire/test_queue.py`, `daemon/test_deferred_output.py`, `protocol/queue_test.cpp` | A wait for credit ends, at first after 6 s and now after 20 s. | Justified by CO2 and BL5. |
| `protocol/backlog_test.cpp` | A backlog ends after three short writes in place of two. | It follows a changed rule (8440bab3), and the count is still exact. |
| `protocol/refill_test.cpp` | The filter answers the probe, in place of the socket. | Justified by AM3. |
| `wire/test_rebuild.py` | One more case writes before it expects the reset. | Justified by CO7. |
| `daemon/test_upkeep.py` | It takes 300 sessions to overfill the copy, in place of 150. | As strict, since CO5 added a reserve. |
| `server/test_returning_copies.py`, `server/test_doubtful_starts.py` | A backup of hard links is refused only once it lacks something. | Justified by BD1, BD2, BI7 and BI8. FR3 is still tested. |
| `tls/test_python.py` | Only one load of a row gives its unsent text. | Justified by BE4. |
| `python/test_waiting_messages.py` | The record outlasts the hold, and a second case removes it by hand. | Justified by KB7. |
| `java/test_netty_strains.py`, `java/Strains.java` | Another channel's step changes the closing channel's sum, in place of a timer. | It has the same assertion and tests BH2's cause, but no longer by the timer that showed it. |
| `daemon/alerts_test.yml` | The alert counts restarts. | Justified by SR7. |
| `daemon/test_switch.py` | The stand-in for systemd lets a gateway exit as it starts. | As strict. The tests still judge the switch's result. |
| `audit/audit/*` | Pushes no longer end a wait, and waits are sorted by kind. | Stricter. |
| `python/test_threads.py`, `java/Forms.java`, `journal/sessions_test.cpp` | CL4's expected failure is a plain test, and more cases and fields are checked. | Stricter. |
| The rest of `simulation/` and `engine/`, `protocol/trace.hpp`, `order/till.cpp` | The models follow the product, and gain a NAT, senders and marks. | As strict. |
| `qemu/test_systemd.py`, `server/test_host_restores.py`, `store/*`, `harness/*`, other helpers and build lists | Shared helpers, new signatures and a longer file of marks. | As strict. |
| `recovery/admission_test.cpp` (earlier) | The high-water mark clears neither `stale` nor `may_repeat`, and a first plain start needs the marks. | Justified by MI5 and V20. One test's name still says "ButNotStale". |
| `install/test_install.py`, `audit/test_limits.py`, `audit/test_findings.py` (earlier) | One store serves both programs, or a second store is accepted. | Justified by KB29. The assertions are the same. |
| `journal/fixture.hpp` (earlier) | It passes a gate that admits the store. | As strict. |

## Changes after that reading

These had no second reader.

- The old form of the case in `server/test_mishaps.py` is back beside the new one, as an expected failure.
- K40's expected failure in `server/test_blame.py` passed once under the sanitizers, because its kill came between the log's line and the reset. It now waits for the verdict.
- `test_a_row_waits_for_a_terminals_answer_too` failed all four starved runs with a kill, probably because a row waits only 5 s for a terminal. It now runs with the cases that race a clock.
- The sanitizers also found an overflow when a ruined file of version records was read as a time. That time is now clamped.
