# K64. The checkers have excuses that the promises do not allow

Status: fixed

**Found by** a reading of the project's journal, documents and tests, by a model that had not written them.

**Cause.** Each excuse was added after a run had failed, and described that failure in place of a promise.

**The audit.**

| Excuse | What became of it |
|---|---|
| `LAST_ACK`, `CROSSED_SYN` | Deleted. They are [K39](K39-repeated-fin-draws-rst.md) and [K42](K42-probe-resets-a-redial.md). Both are fixed. |
| `NO_LISTENER` | Deleted. A stopped plain server completes a handshake, so no `connect()` may time out. |
| `LOST_RST` | Now `DEAD_LINK`. It needs a link that dropped everything toward the terminal at each RST, which is the first exception to promise 3. |
| `CLOSED_PORT` | A bypass excused any refusal, and now needs the gateway to be down too. It still has no budget, because a closed port refuses every SYN. Its bound is the first connection that a gateway admits. |
| `STRANDED` | Kept, since the test's own switch aborts that session. It no longer covers a payment that reached another upstream connection. No run met this excuse, so that rule has only been read. |
| Records missing after a restore | The back end must now get at least as many `damaged` reports as records were lost. |

**The drill.**

| Excuse | What became of it |
|---|---|
| `lost_state` for any `run` command | It needs `most_lost`, by which the scenario says what the command destroys. |
| `lost_state` for every session of an old copy | It leaves out a session that had been quiet for 5 s before the copy. It cannot do so with the drill's own application, whose timers and upstream change sessions unseen. |
| `handshake` | It lasted until the last splice, and now ends once the new gateway serves and the old one has gone. |
| `lost_packets` for a reboot | Kept. It ends when the gateway starts, just after the daemon, so it is the second exception to promise 3. |

**Test.** `tests/drill/excuses_test.cpp` has a case for each change to the drill. In the short trials of `tests/audit`, a long wait is an expected failure, and any
other is a real one. [A whole run](K63-long-checks-do-not-pass.md) met none of the deleted excuses.

**The simulation** no longer copies the product's wait of 0.5 s before a retry is owed an answer. [R1](R1-stale-retry-clock.md) has the new rule.

Its `late_fin` no longer excuses a table loss, only a lost or long-delayed packet, and its budget fell from 400 to 60 in a million.

Its last three such excuses are deleted too.

| Excuse | What then failed |
|---|---|
| A retry before the refill | A strict peer ignored the late answer of [K36](K36-unanswered-before-the-refill.md), whose SEQ was old. That is [N50](N50-late-answer-is-ignored.md). A connection with no record gets no late answer, which is part of K41. |
| `unknown_to_host` | Of its 45,000 schedules in a million, all but about 650 had their RST within a hold time, after a reboot or a table loss without a version. They now count as those, whose budget rose by less than the one that went. The rest are silent peers, which is K44. |
| `own_window_shut` | About 5 in a million, which is K45. |

A run fails on those three open bugs unless `--expect` names them, and then counts them against a budget. K44 and K45 each have a scenario in
`tests/simulation/scenarios/open/`, which is expected to fail.
