# A second reading of the tests that were changed later for 0.6.0

This is a reading by a model that had not written the changes. It follows [the first one](changed-tests-of-0.6.0.md), and covers every change to an existing test, harness, checker or simulated peer from 9ddc6911 to 768622b8. It built nothing, and ran only K32's expected failure, on 0.5.0. So each verdict rests on reading. It found no easing that hides lost data or an unmarked wrong order. The first four rows are easings that still stood at the end. Of the three that the first reading left, one is mended, one is mended in part, and one is back as an expected failure. Paths are under `tests/`.

| File | Change | Verdict |
|---|---|---|
| `engine/checker.cpp` | A marked time-out is not needless once the filter has taken an upstream's writer for blocked. | **Eased** more than CH2 needs. The manual has such marks last until that upstream sends again, but the excuse lasts for the rest of the schedule, and rests on the product's own flag. So the simulation would miss marks that never end, or a flag that is set without cause. It excuses no overtaking. |
| `engine/sender.cpp` | Only the bytes beyond the free window count as arriving later. | Stricter for first flights and for the window of 15,000 bytes, which mends the earlier easing. **Eased** for a long write through the window of 3,000 bytes. By arithmetic, that is charged one segment a round trip where the model sends two, and its time on the link twice. A time-out could pass such an answer unnoticed. |
| `known/test_handlers.py` | U83's expected failure is a plain test, and its limit went from 8 s to 38 s. | **Eased**, and the old limit would still fail. The manual now says that a closed upstream is given 30 s, and U83's account has the reason. The test can now fail the gate, and catches the wait of 15 minutes that was the bug. |
| `order/test_backlogs.py` | `test_a_row_waits_for_a_terminals_answer_too` accepts a time-out ahead of the answer, if both are marked and 5 s have passed. | **Eased** a little. That is the documented rule, and an unmarked time-out still fails. But the 5 s run from before the restart until the test looks, so a slow machine would miss a row that gave up early. |
| `known/test_server_fixes.py` | X43's mark now names AA3, since its newcomer waits behind its address. | The test is the same, and the README lists that wait. The mark would also excuse a full disk, which a new test in `server/test_small_disks.py` checks, with 50 senders in place of 100. |
| `server/test_mishaps.py` | The case of a blocked writer is back, as an expected failure that may pass. | It restores the old workload, but cannot fail the gate, and CH2 counts as fixed. A new test in `order/test_backlogs.py` requires the marks. |
| `order/test_debts.py` | The two handler cases of the reset at a resume are back, with another set-up. | Mended. They share their assertions with the other cases. |
| `order/peer_backlog_test.cpp` | The tests of the estimate of a backlog are back, for unprotected upstreams. | Stricter. |
| `protocol/backlog_test.cpp` | Three tests of short writes now have a peer without timestamps. One of them repeats a step of its set-up until the backlog has ended. | Justified by BJ6, since with timestamps they asserted that bug. The assertions are the same, and a new test has such a peer. That a backlog which was given up keeps its date is now tested here only without timestamps. |
| `protocol/backlog_test.cpp` | The test of the 0.4 s that a blocked writer was given (bd6de983) became two. | Justified by CH2 and BP10. A backlog that stops at a short segment now ends at once, and the manual promises marks in place of the wait. |
| `protocol/coincidence_test.cpp`, `protocol/refill_test.cpp` | Two tests kill the application before the table is lost. | Justified by K42, after which a flow that has a socket gets no SYN. The assertions are the same. A refusal beside a surviving socket is no longer their case. |
| `simulation/filter.cpp` | The check that a commit by the page equals one by a call passes over three more fields (50c4e0df). | It follows the product, after 412 schedules had failed. The fields are new, and two are readings of the clock, which was exempt already. They are passed over only when the call sends its ACK twice. The third is an offset, so the two ways may now measure a peer's flight from different points unnoticed. |
| `order/presumed_wait_test.cpp` | Its world has a hold time. | As strict. With none, the debt would now lapse at once. |
| `known/known.py`, `known/test_endings.py`, `known/test_openings.py`, `known/test_peers.py` | A mark excuses only a failure in a test's last statements. | Stricter (KB44). |
| `known/test_hosts.py` | G9's check takes in its last four statements, and a plain gateway is tried first. | Stricter than before. It never reaches its crash, as its new reason says. |
| `known/test_stores.py` | P4's expected failure became a plain test, and a new expected failure for a start. | Stricter. The same worker must now also answer. |
| `known/test_daemon.py`, `server/test_absent_peers.py` | The expected failures of V86 and V22 are plain tests. | Stricter. Their bodies are the same. |
| `server/test_blame.py` | K40's expected failure waits for the verdict before its kill. | As strict. |
| `java/Forms.java` | A holder's subclass with a plain field must be copied, where it had to be refused. | Justified by BQ4. A subclass with a list must still be refused. |
| `java/test_netty_stored.py`, `java/Totals.java` | The rules run with the native library, and a key may move. | As strict. |
| `daemon/pacer_test.cpp`, `simulation/application*`, `engine/journal.*`, `engine/machine.*`, `engine/schedule.*`, `store/disk.*` | The models gain an inbound queue, the library's rule for CO8, and new faults of disks. | As strict. The new faults and queue are off in the old cases. |
| `daemon/test_hooks.py`, `qemu/test_systemd.py` | They check more commands, and a kill after the refused removals. | Stricter. |
| `wire/test_resets.py`, `server/test_small_disks.py`, `tls/channel_test.cpp`, `engine/bench.hpp`, `order/till.cpp`, `daemon/release.cpp`, build lists | Shared helpers and new options. | As strict. |
| `store/remake_test.cpp`, `server/test_failed_directory.py` (2871d2aa) | New tests allow a mirror more ticks before it counts as hung, and repeat the removal of a device until it holds. | The assertions are the same. The ticks are a setting of the test, so they say nothing of the product's 10 s. |
| `finds/netty/captured_object_under_a_name_is_empty.py` | The way `listed` left the default list, and `second` came in. | The script no longer tries one way that showed BQ5. The product now refuses that way by name, and does not restore it. |
| `finds/field/ext4_does_not_notice.py` | By its author's account, a change of roles no longer counts as a case that was not staged. | Justified by BS4, whose fix is that change. The script still judges the sessions. |
| `finds/core/full_copy_loses_timed_terminals.py`, `finds/ledger/redials_slow_the_recovery.py`, `finds/field/disks.py` | A setting for the count, a new layout and a surer fault. | As strict. The workloads and limits are the same. |

## Tests that could fail by chance

The reading named four tests, and saw none of them fail. Three were changed in 768622b8, and it read those changes too.

- K32's expected failure resumes a session whose peer has given up, and that resume can fail. Its mark now excuses the outage as well. On 0.5.0, twelve runs of twelve had reached the check.
- BO1's expected failure was strict, although a timer decides which segment it judges. It may now pass.
- `test_a_payment_that_has_timed_out_is_not_debited_again` needed two payments to be approved within 100 ms each. It now restarts the switch with a long time-out first, and still requires the decline and a single debit. It no longer repeats the payment in the process that timed it out.
- `test_a_worker_outlasts_a_full_disk_that_refuses_its_mapped_pages` is unchanged. It needs btrfs to refuse one small batch, and then to remove a file from the full disk.

That commit also has a test in `order/test_limit.py` wait for its own program's listener, which is as strict.
