# Z23. With the daemon away, an abort locks a terminal's port out

Status: fixed

**Found by** an independent test of the fixes, by a model that had not written them.

**How it showed.** A terminal aborted with uncommitted input, and dialled again from the same port. Its firewall passed nothing but a SYN-ACK, and the dial was still unanswered after 30 s.

**Cause.** Since the fix of [K19](K19-easier-to-reset.md), such a RST is in doubt until probes go unanswered, and only the daemon's ticks sent those.

**Fix.** A SYN draws such a probe too. If nothing has answered when another SYN comes a second later, the RST counts.

**Test.** `test_syns_check_a_doubtful_reset_while_the_daemon_is_away` in `tests/wire/test_resets.py`, whose case `aborted` failed without the fix.

**Cost.** Behind such a firewall the dial succeeds at its third SYN, where 0.3.0 took the first.
