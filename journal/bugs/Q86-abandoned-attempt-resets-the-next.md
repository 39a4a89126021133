# Q86. The segments of an abandoned attempt to resume reset the next one, and the session hangs

Status: fixed

**Found by** an independent test of the fixes, by a model that had not written them. 0.3.0 has it too.

**How it showed.** The gateway restarted while two in three neighbour solicitations were lost. Up to 7 of 40 terminals then had neither a reply nor a reset in 100 s. Their sessions
were listed as live, and the host had only a listener's half-open connection for each.

**Cause.** The segments of several attempts waited for the neighbour, and then left together. By our reading of the code, the filter answered the ACK of an earlier, closed socket with a RST, as it
does for any socket that has no right to the session. That RST reached the present socket, which had the same addresses and RCV.NXT, and ended it without a sound. Its SYN and SYN-ACK, further back in the queue,
still made the session live. The filter's answer to that SYN reached the listener, whose half-open connection then passed for the session's socket, so its RSTs did not show that the socket was missing.

**Fix.** While a session is held, the filter drops whatever a closed socket has left in a queue, except a RST. A half-open connection no longer counts as the socket of a session that has an owner.

**A wrong guess.** That the SYN of the *last* attempt had outlived its socket. That socket's RST follows in the same queue, and holds the session again.

**Test.** `test_segments_of_abandoned_attempts_do_not_harm_the_next` in `tests/wire/test_unanswered.py`, which failed three times in three without the fix. The rule about half-open connections has no test of its own.

**Cost.** None.
