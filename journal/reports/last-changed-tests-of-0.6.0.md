# A third reading of the tests that were changed last for 0.6.0

This is a reading by a model that had not written the changes. It follows [the second one](more-changed-tests-of-0.6.0.md), and covers every change to an existing test, checker, script or workload from 768622b8 to 834c3a93. It also read the new tests of the gate, but not the new scripts in `finds/`. It ran only what is named below, so the other verdicts rest on reading. It found no easing that hides lost data. The first six rows are easings that still stood at the end, and the first of them breaks the rule that a failing fault test is kept. Paths are under `tests/`.

| File | Change | Verdict |
|---|---|---|
| `order/test_table_loss.py`, `order/till.cpp` | BX6's new test was deleted in bf2edb2b, after a race in the product had reset its session in 2 of about 60 runs. The account became partly fixed. | **Eased**, and not justified. The test was right, and should stay as an expected failure that may pass. The account and the README describe the race, but no test that could fail a run guards the fix. |
| The account of BJ3, `finds/engine/keep_alive_shuts_address_out.py` | It went from fixed to partly fixed, after its script had taken 6.0 s against a limit of 4 s. | **Eased.** The limit of 4 s stays as an expected failure, and the account gives the times. Since a1805b53 a second case must hold within 7 s, which catches the original wait of over 35 s. |
| The accounts of CH2, BY9, BE5 and BN6, and `finds/test_finds.py` | The first two went from fixed, and the others from open, to partly fixed. BP6 and four other bugs joined those whose scripts may pass by chance. | **Eased.** Whether these scripts hold or not, they no longer fail a run. Each of the four fixes has a test in the gate. BU2, BW2 and TL5 were in the same state, until 7f27d1d7 required the scripts of their fixed parts to hold. |
| `finds/ledger/check.py`, `finds/ledger/switch.cpp` | The load records marks. An overtaking with `may_overtake` is only a note, and one without it is a breach. | Stricter for input that is paused or still in its terminal, where any overtaking was only a note. **Eased** for the rest. A mark is the documented outcome, but the checker does not ask whether it had a cause, and on steps a late input that lacks its own mark is only a note. With handlers that is a breach since bf2edb2b. |
| `engine/checker.cpp` | A reset is excused if a handler without `on_close` has closed the session, and 16 KiB of input are in its row. | **Eased**, and justified by BV4, as the next section says. |
| `java/Forms.java`, `java/Tasks.java`, `java/Totals.java`, `java/test_netty_fields.py`, `java/test_netty_stored.py`, `finds/netty/broadcast_with_a_changed_part.py` | Tests for BQ8, BY5 and BY9 were added, and then removed or cut back when their fixes were undone. The rule `aliases` now requires that a shared record is rewritten. | **Eased** against those additions, but not against 768622b8. Each account is open or partly fixed again, and has a script that shows what is left. The rule `aliases` asserts the remainder of BY9, so a cure will have to change it. |
| `order/test_connections.py` | BX5's new test went with its fix, which 834c3a93 undid. | Justified, since that fix could lose input. The account is open again, the README lists it, and both cases of its script must fail. |
| The accounts of 27 older bugs, such as D4, K19 and Z3 | They went from fixed to partly fixed. | No script is excused by that, since none of them had one in the index. Their tests in the gate are the same. |
| The accounts of BJ9 and KB10 | They went from partly fixed to fixed. | Stricter, since a fixed bug's script must hold. |
| `finds/engine/old_answers_end_a_backlog.py`, `finds/engine/records_end_a_backlog.py`, `finds/engine/resize_after_loss_resets_idle_terminals.py` | Each has its last line back. | Stricter. They had run nothing, and had always passed. |
| Two scripts in `finds/core/`, two surveys in `finds/engine/`, `finds/netty/switch_reverses_what_was_approved.py` | They find or build the programs of 0.5.0 in the right place. | As strict, and they can now stage their cases. |
| Four scripts in `finds/netty/` that accept a refusal | They wait for the refusal's line in the log, where they looked once. | As strict. A missing refusal still fails. |
| `finds/mirror/converted_store_lists_old_mirror.py` | It obeys a second refusal, and moves the mirror's files too. | Justified, since the product now refuses that start. The checks are the same, and still apply to a product that does not refuse. |
| `finds/tls/revoked_authority_in_chain_is_served.py` | It waits for the restart in the log, and only then dials. | As strict. A sound terminal must still be served, and a revoked one must not. |
| `finds/again/junk_fills_the_store.py`, `finds/engine/survey_writes.py`, `finds/record/`, `finds/sources/greeting_upstream_loses_payments.py`, `finds/tls/late_refusal_loses_payments.py`, `finds/netty/restart_still_rewrites_a_setting.py` | They have new variants, and two print a line in one write. | As strict. The old variants have the same workloads and limits. |
| `store/remake_test.cpp` | A kill at each step also checks the changed copy alone. The test of a mirror that hangs as it joins waits for the delayed write. | Stricter. |
| `store/disk.*` | The model has its own list of mounts, and an empty write can stall. | As strict. The store's tests no longer read the list of the host. |
| `engine/endings_test.cpp`, `java/test_netty_life.py`, `journal/sessions_test.cpp` | They add a kill, faults on other threads, and a new field. | Stricter. |
| `daemon/test_switch.py` | A new test gives the switch a patience of 1 s in place of 30 s. | As strict. Its release never resumes anything, and the assertions are the same. |
| `server/test_doubtful_starts.py` | A new test is skipped on a file system without birth times. | Justified, since the fix of CA3 needs them. |
| `order/presumed_wait_test.cpp`, `order/test_backlogs.py`, `order/till.cpp`, `protocol/backlog_test.cpp`, `java/Tills.java`, `install/test_units.py`, `store/mirror_fixture.hpp`, `tls/conftest.py`, `known/test_server_fixes.py`, build lists | A new unit, shared helpers, new options and a new layout. | As strict. |

## The decision on BV4

The checker was wrong, and the product is right. `Connection::close()` says that 16 KiB of later input reset the session of a handler without `on_close`. That limit is the fix of BK10, without which one peer could fill the memory and the store. Release 0.5.0 discarded such input, so no earlier promise is broken.

The rule that a568a13b then added was read too. It needs a handler without `on_close`, a committed close, a row of that size, and a peer that has all its output or has stopped reading. The checks of messages and of output still run for that peer. It does not check how long a peer that stopped reading was waited for, which a test in `engine/endings_test.cpp` covers for a slow reader. Seeds 771364 and 8810564 failed before it, and pass with it.

## Tests that could fail by chance

The reading saw no test fail, and found none that asserts nothing. On an overloaded machine, it ran 15 new or changed cases of the store 25 times each. It ran 24 new cases of order, full workers, the watchdog, Streams and stores two to six times each, and four of the switch once. So few runs miss a rare race: the two cases of BX6's test passed all three of theirs. It did not run the new tests of Java, TLS or earlier releases.

- The strict expected failures of K4 and K6 gave bytes 1 s to arrive, and a later arrival would have failed the gate. They have 20 s since 7f27d1d7.
- Two tests in `server/test_full_workers.py` must dial before the daemon sees that nobody listens. They do not enforce that order, but try again for 120 s.
- `test_a_payment_that_had_to_be_sent_again_is_as_old_as_its_peer_has_shown` takes two empty segments for the answers to probes, and allows an age to be 25 ms too high.
- `QuietDamage.APieceThatIsErasedDuringARoundIsNoDamage` does not make sure that a round meets an erasure. So it could pass without trying its case, but a round that misses cannot fail it.
