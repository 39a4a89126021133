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
| `test_the_other_branch_of_a_fork_is_refused` has twice the period. | It left 0.4 s for the second branch's push, and failed at a load of 75 with 52 sessions that rightly went on: their later pushes had the right CRC. An earlier kill gives the same. It now leaves about 2 s, with one push on each branch as before. Its author wrote this row. |
