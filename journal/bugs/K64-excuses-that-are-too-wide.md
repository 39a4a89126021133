# K64. The checkers have excuses that the promises do not allow

Status: partly fixed

**Found by** a reading of the project's journal, documents and tests, by a model that had not written them.

**Cause.** Each excuse was added after a run had failed, and described that failure in place of a promise.

**The audit.**

| Excuse | What became of it |
|---|---|
| `LAST_ACK`, `CROSSED_SYN` | Deleted. They are [K39](K39-repeated-fin-draws-rst.md) and [K42](K42-probe-resets-a-redial.md). `open_bugs.py` names the second, which is still open. |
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

**Test.** `tests/drill/excuses_test.cpp` has a case for each change to the drill. In the short trials of `tests/audit`, a finding that is named after an open bug is an expected failure, and any
other is a real one. [A whole run](K63-long-checks-do-not-pass.md) met none of the deleted excuses.

**The simulation** no longer copies the product's wait of 0.5 s before a retry is owed an answer. [R1](R1-stale-retry-clock.md) has the new rule.

Its `late_fin` no longer excuses a table loss, only a lost or long-delayed packet, and its budget fell from 400 to 60 in a million.

**Left.** In the simulation: `unknown_to_host`, `own_window_shut`, and a retry before the refill. The bugs that they hide, K36, K44 and K45, each have a test that is expected to fail.
