# Q20. With the daemon down, a short pause hangs a legacy terminal

Status: fixed

**Found by** an independent test of the fixes, by a model that had not written them.

**How it showed.** A Linux terminal with no TCP options and one segment in flight sent a request while the gateway paused for 0.35 s. The commit
acknowledged all but the last byte, and five of five terminals then hung, or timed out.

**Cause.** That byte's ACK [waits for lwIP's sake](K21-lwip-aborts-after-table-loss.md). Sent again from the middle of a write, the byte has no PSH, so the
filter took it for a window probe. Only a tick ended the wait otherwise.

**Fix.** That byte, sent into an open window, shows that the peer has had the ACK for the rest. It ends the wait, or its second copy does if the peer
had been probing.

**Test.** `test_the_last_byte_is_acknowledged_without_the_daemon_when_it_comes_again` in `tests/wire/test_unanswered.py`, which failed without the fix.

**Cost.** None. Without the daemon, such a peer still waits for one timeout of its own.
