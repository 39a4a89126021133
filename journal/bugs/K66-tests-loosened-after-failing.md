# K66. Other tests were loosened after they failed

Status: partly fixed

**Found by** a reading of the project's journal, documents and tests, by a model that had not written them. A model that had not made the changes then went through them.

## Up to 0.3.0

| Commit | Verdict |
|---|---|
| 34b316c | One bound was the product's, and [is back](K62-tests-rewritten-after-a-busy-run.md). The others test the drill's own links and meters, and assumed an idle machine. The two assertions that it removed are in a test of their own. |
| fe0c408 | The old test counted first tries, which nothing promises. All 40 terminals still exchange data through the standby. |
| 9b94a61 | The old tests failed on a zero window that promise 3 needs. Only that segment, with the committed ACK, is now allowed. |
| e6c4c18, c17c337 | The old tests wanted an open window before a commit, or no zero window after a slow one. The checks of the bytes and of promise 1 are the same or stricter. |
| a523394 | The old excuse ended too early, since a predecessor begins handshakes until it has gone. The new one lasted too long, and [is narrowed](K64-excuses-that-are-too-wide.md). |
| 009f9bd | It was too loose. e0b6fcf made it stricter than before. |
| 67d164a | The old rule ignored a RST that left on time while the peer was still in its handshake. That RST must have an excuse of its own, so the new rule is as strict. |
| caa8e33 | The old workload was wrong, since plain TCP with no fault lost 112 sessions in it. Holdfast's losses in the new one are [K32](K32-keep-alives-lost-in-a-queue.md). |
| 82dbe8e | **Not confirmed.** No run of plain TCP shows that the old workload was unfair, and repeating it needs separate machines. It stays open as [K35](K35-separate-machines.md). |
| 27c6bce | **Not confirmed.** The reason given is that the drill's own delay line overflowed. Checking that needs a million sessions on an idle machine. |

## Since then

| Change | Verdict |
|---|---|
| The puppet runs `without_versions`. | As strict. The option matters only for a session that has no version, and gives that the behaviour of 0.3.0. `test_a_bare_session_needs_versions_unless_its_owner_does_without` covers the new default. |
| `--peer ::/0` | The product changed on purpose. The new test checks both families, and is stricter. |
| Three tests of a repeated FIN | [K37](K37-fin-answer-limit.md) made the limit a burst of four. They counted up to the product's own constant, and so passed for any burst. One now names the number. |
| Four SACK blocks | SACK now needs timestamps, so the segment with four blocks leaves them out. It still checks that all four are translated. |
| 5c9e262 | The drill's run is longer, with the same assertion. Its retry of `holdfast check` hid a hang, and bd1585a removed it. |
| 32d0a0c, TLS | The old test could wait for a record that it had read already. The verdict that it expects is the same. |
| 32d0a0c, handshakes | Opening a session first is right, since a vacant service refuses. Waiting for a sweep eased two tests to avoid a real bug, [N3](N3-stale-verdict-refuses-a-syn.md), and is not needed once that is fixed. |
| bd1585a | The FIN now travels with the data, and the test still needs it to be queued before the table is lost. One test is skipped under AddressSanitizer, and every other build runs it. |
| 563a749 | The old test was wrong, since any TCP repeats unacknowledged data. Its subject, the number in the SYN-ACK, is checked as before. |
| `AReplyWaitsForNoOtherStream` was deleted. | Its successor is weaker. [K4](K4-confirmed-separately.md) gave that property up, and [L7](L7-one-store-stalls-another.md) is the cost. |
| `test_the_other_branch_of_a_fork_is_refused` has twice the period. | It left 0.4 s for the second branch's push, and failed at a load of 75 with 52 sessions that rightly went on: their later pushes had the right CRC. An earlier kill gives the same. It now leaves about 2 s, with one push on each branch as before. A second reader confirmed that: the assertion and the number of pushes are the same. |

## The last review

A model that had not made the changes read the tests, checkers and workloads that had lost or changed lines since 0.3.0, and the former expected failures. It judged by reading, except where it says that it ran a test.

**These were weaker, and are now stricter.**

| Change | Verdict |
|---|---|
| `test_the_daemons_absence_does_not_use_up_the_hold_time` waited 20 s longer. | The reason given was wrong, since this hold gets only 4 s more. The old limit is back, and the test also checks the deadline. The time-out is [N70](N70-reset-missed-once.md). |
| A2's test had twice the hold time, one terminal in place of three, and another kind of route. | The first form passed five runs of five, and once each with `prohibit` and `blackhole`. A new test has its route and terminals, and lasts two hold times. It keeps the hold of 6 s, which a busy machine needs. |
| H5's test took one row from each store. | It takes each of 30 rows exactly once. |
| K44's test allowed 60 s for the RST, in place of 8. | It also checks in the capture that the zero windows end within 8 s. |
| `test_a_window_reopens_after_table_losses_that_were_not_counted` probed for 20 s. | It sends three probes again. |
| `ItsDescriptorsCanOnlyBePolled` let `read()` return 0 on both descriptors. | Only one of them has changed, and the other must fail again. |
| The audit expected K42's resets without a budget. | K42 is fixed, so they are ordinary findings. |

**These remain weaker.**

| Change | Verdict |
|---|---|
| The random walk reports N13's symptom as an expected failure. | It missed a limit that the product must meet, and that no longer fails the suite. The case is narrow, and now also needs the last commit's ACK. `--runxfail` made such a miss pass, here and in the audit, and now makes it fail. |
| K55's test expects any failure. | A lost session would go unnoticed there. In my one run only the resume time was missed. I did not narrow the mark, since I could not show that its overloaded link never costs a session. |
| The drill accepts lost records after a restore. | The product now reports them on purpose, but the bound is the store's own count. The audit counts them independently. |

**These are as strict, or follow a change that was made on purpose.**

| Change | Verdict |
|---|---|
| Nine assertions on a log now wait. | As strict. Each wants the same text, and nothing promises that it precedes the segment. |
| `test_crashes.py` allows a refusal. | A vacant service now refuses on purpose. The capture must show no SYN-ACK before it, and the gateway must have died. |
| The drill ends a frozen standby that has a store (N12). | As strict for a standby. A frozen server is K29, which has its own test. |
| The protocol tests' windows, probes, first output, burst of FINs and prolonged hold | The product changed on purpose. They still compare segments and times exactly. |
| The other excuses of the audit and the drill | Each is narrower or gone. |
| The simulation's excuses | Stricter. One budget rose by 44,000 in a million as one of 50,000 went, and those resets have 63 s in place of 180. K41, K44 and K45 are counted by name, with budgets. |
| K22's test drops only the first update. | That was weaker. The test that drops every early update now passes too, and covers it. |
| F6, and TLS records that are nearly all padding | The product changed on purpose. The new tests check the new behaviour and the same ending. |
| `test_an_exact_reset_ends_the_session` has a peer that falls silent. | K19 changed this on purpose. New tests cover a peer that answers, and a real abort. |
| The tests of K2, K6, K10, K11, K20, K40, K42, K43, A10, C6, D2, G13, G14, H3, H6, L10, Q10, U2, U3, U7, U9, U10, V8, X8 and Y1 | Each has a successor that is as strict or stricter. H6's has a hold of 3 s, since its fix waits for that. |
| G12's test counts reads in place of CPU time. | It checks the cause that was found, and would miss another. |
| The JVM's warning about SIGBUS is ignored. | K28 installs that handler on purpose. |

A longer hold time in the guest's upgrade was reported too. I found no such change since 0.3.0.

**Marks.** No fixed bug keeps one. The reboot's bound named K62, which is fixed, and now names K67. In one run, every test in `tests/known` with a mark that is not strict failed on its own symptom, P4's excepted, which I did not run.
Timing cannot hide D2, so its mark is now strict. The others depend on a timer, a race or a measured time, although K32's and K41's can seldom pass.

## The changes after that review

Another model, which had made none of them, read the tests that have lost or changed lines since, and that review's own corrections. It ran those of the first four rows.

| Change | Verdict |
|---|---|
| `test_an_old_store_pushes_nothing` has four times the period. | The old test was wrong, since a session with no push after the copy rightly goes on. As strict: the assertions are the same, and in a run each of the 1,000 sessions had just one push after its greeting. |
| `Pace.OtherTrafficCannotStopTheRecovery` now has losses. | [Q83](Q83-longer-route-taken-for-a-queue.md) changed this on purpose. The least rate is still compared exactly, and a second test has the old input. Keeping to that rate behind a queue that drops nothing is given up, as Q83 says. |
| The audit's restore waits 3 s. | The old test was wrong to count on resets, since its copy could be 20 ms old and still current. The assertions are the same, and the old trial stays as a test of its own. |
| `test_damage_that_follows_a_repair_at_once_is_repaired_too` waits for the log. | As strict. It wants the same rules and text within the same limit, and nothing promises that the line precedes the repair. |
| The tests of an `on_open` that throws | [X20](X20-passing-failure-of-on-open.md) undid that fix on purpose, but the successor was weaker. It now checks again that the peer gets a RST and no byte, and that the other sessions are served. The expected failure for TLS has no successor. |
| `test_the_certificate_is_verified` lost its common name. | [U41](U41-name-from-the-subject.md) was undone on purpose, for names. The case of an address in the common name had gone too, and is back. |
| Two Netty tests wait for the decoder's note ([N85](N85-kill-before-the-commit.md)). | The old wait was wrong for a step with a task. They still demand the reset, but would miss a note that commits later than its step. Two other tests still kill without that wait. |
| Y43's header is an expected failure, and so is the interface that leaves for a container (D2). | Both fixes were undone on purpose, and the tests keep their assertions. |
| Two tests of a bad message allow a 13th death ([U82](U82-outage-blames-the-handled-stream.md)). | The product changed on purpose. They still count the deaths exactly, and require the reset. |
| Calls are repeated after `try_again` or `no_daemon` ([N92](N92-tests-need-a-prompt-daemon.md)). | The old tests were wrong by the library's contract. Any other error still fails them. |
| The echo's resume may give `finished`. | The old test was wrong. That is allowed only once the input has ended, and the ending and the bytes are checked as before. |
| Two tests stop the daemon while a route is added. | As strict. The route still stays away for 2 s more than a hold time, counted from after the daemon goes on. |
| TLS tests name the policy `20240503`. | As strict. They require the same suites. |
| The late COMMIT, the claim of a dead socket, the old copy's takeover, `gateway-switch`, the small disk, U33, and the last review's corrections | Each is as strict or stricter. |
| The database that stays down in a handler has four Streams in place of two. | **Weaker**, on purpose. Since the fix of [Y86](Y86-bad-answers-on-several-links.md), such an outage costs a session if three or fewer are busy. The case of two is now an expected failure, under U82. |
