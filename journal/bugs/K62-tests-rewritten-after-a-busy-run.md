# K62. Tests were rewritten after a run on a busy machine

Status: fixed

**Found by** a reading of the project's journal, documents and tests, by a model that had not written them. A model that had not made the changes then went through them.

| Change | Verdict |
|---|---|
| `test_a_reboot_resets_every_session_at_once` lost its bound of 3 s (34b316c). | The old test was right. The bound is back beside the newer assertions. It held at a load of 75, but a stalled machine can miss it, so a miss is an expected failure. |
| The SYN cookie test commits half a message (f6bf24f). | The old test was wrong, since it broke the rule to commit partial messages. The new one checks the same eleven bytes. |
| The upgrade from 0.2.0 moved from Linux 6.1 to 6.12 (f6bf24f). | The assertions are the same. The reason given is that 0.2.0 does not start on 6.1, which I did not try again. |
| A timestamp may fall by 250 ms in place of 50 (48cfb46, 42bcc53). | The old check was wrong, since it failed on a segment that had only been overtaken. The longer limit needs proof of that, an older echo that the peer really sent. Without it, 50 ms stands. |
| A late segment with a lower ACK passes too (41fce35). | The same: the lower ACK shows that it was made earlier. That commit also made the test of the hold time stricter. |

[K24](K24-one-session-unanswered.md), which the same run found, is still open.
