# KB43. Tests were eased, replaced or deleted for 0.5.0

Status: partly fixed

This is also the account of KB42, which lists the tests that were deleted or replaced.

**Found by** a reading of the journal, the manual and the tests of 0.5.0, by a model that had not written them.

**How it showed.** Between 6fc8108 and 5c613f5, three tests were deleted or replaced (KB42), and eight changes made others easier to pass (KB43). Only some had had a second reader.

**Cause.** Each followed a change that was made to the product on purpose. In some cases the new test covers less than that change required.

The verdicts below come from a reading by a model that had not written the changes. It ran none of these tests. It found no easing that hides lost data or a wrong answer. Paths are under `tests/`.

## Deleted or replaced (KB42)

| Change | Verdict |
|---|---|
| `examples/test_old_snapshots.py` was deleted (407dc27f). | **Restored** in 9d797e22, as `releases/test_old_snapshots.py`, with the same assertions and one more case. It puts live tickets into rows that 0.2.0 wrote, and runs today's counter on them. So it no longer runs 0.2.0's own program. |
| The live upgrade of a TLS session from 0.3.0 became `tls/stored_test.cpp`. | **Restored** for 0.5.0, as `releases/test_tls_from_0_5_0.py`, which takes live sessions with requests under way to this release and back. The gate cannot build the s2n-tls of earlier releases, so for those `stored_test.cpp` shows only that their saved states go on in both directions. |
| R4's test among 400 real sessions became `Queue.ALongFirstReplyDoesNotWaitForTheReopening`. | As strict for the cause. It has the same 20 kB, and wants the end of the reply to leave while the window is still zero. The old test was an expected failure that could not fail the gate. The new one has credit to spare, so it would miss a daemon that is late to release a reply which had none. |

## Eased (KB43)

| Change | Verdict |
|---|---|
| `drill/test_narrow_link.py` no longer requires drops (f4d13903). | Not restored, and it hides no failure. The scenario is the same, and every session must still survive and be served. The drops only showed that the link was overrun, which pacing now prevents. Its case with a blackout still loses packets, but nothing here shows a recovery from a full queue, where [AC3](AC3-short-queue-loses-sessions-after-the-return.md) lies. |
| `test_a_peer_that_left_unheard_ends_its_session` writes first after a table loss (fdd532fa). | Not restored, and it follows the product. An idle peer is sent nothing then, so that a NAT cannot reset it. A vanished peer is found at the next output, which is the recorded cost of [CO7](CO7-restart-after-a-table-loss-probes-idle-peers.md). That fix extended the write to a second fault. The ending that the test requires is the same. |
| `server/test_gateway.py` ignores a connection that a full host still answers (2180e3b6). | **Made good.** A full worker now stops listening on purpose (df853ca5), so the old reset is no longer due. The test requires a refusal in the end, and exactly 100 live sessions. It closes any connection that the filter answered meanwhile. The last two tests of `server/test_full_workers.py` follow such a connection. It is served once there is room, and is otherwise reset at the end of its hold, with nothing acknowledged. |
| `server/test_blame.py` forces restarts. | As strict. The pauses between tries last minutes, and a restart gives an early try. The test still requires the reset, and now also forbids it before the last try. `BlameTest.ThePausesDoubleUntilItIsGivenUp` checks the pauses exactly. No test on the kernel waits for one to end by itself. |
| The margin for reopenings beside slow branches rose from 300 to 900 ms (10f96161), and then to 1,200 ms (4abfff44). | **Still weaker.** Each rise made room for a slowdown that a change to the pacer had brought. The first follows a rule, that reopenings wait for straggling replies, and came with a new exact check of that rule. The second was fitted to the result. Reopenings may thus be 0.9 s later than the test first allowed. The margin for first replies is still 50 ms. |
| Two peers lost Nagle's rule, in `client/stage.cpp` and `steps/test_endings.py` (3c8b4f07, ac6b4d57). | These tests are as strict for their own subjects. But the change avoided a real regression from the end of SACK, [KB33](KB33-costs-of-striking-sack.md), which is still open. It is no longer hidden: the README lists it, and `known/test_peers.py` has a strict expected failure for it. |
| Scripted keep-alives gained a byte in four tests of `wire/` (9cb0ddeb). | As strict. They need a shut window as their set-up, and an empty keep-alive may now leave it open on purpose. `test_every_probe_is_answered` still sends 20 empty ones, and `Queue.FrequentKeepAlivesLeaveTheWindowOpenBeforeTheMeterIsOn` checks the new rule. |
| [K18](K18-filter-ahead-of-the-firewall.md)'s test accepts a reset in place of a refusal (4096ccb4). | **Restored,** outside the gate. With `tcp_reflect_tos`, a peer that the firewall rejects still completes its handshake. `finds/left/rejected_peer_completes_its_handshake.py` is the expected failure for that. The new test does require that the application gets nothing, and that the peer is reset. |

**Fix.** The test of old snapshots is back, KB33 and K18 have their expected failures, and the live TLS upgrade and the full host have tests.

**Left.** The margin of 1,200 ms stands.

**Test.** None, since this is about the tests themselves.
