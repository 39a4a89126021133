# W3. After a table loss the reopening is ignored, and its repeats keep the peer from probing

Status: fixed

**Found by** an independent test of the protocol on the wire, by a model that had not written it.

This file is also the account of [R2](R2-window-ignored.md).

**How it showed.** A terminal's input fell into one restart. In a later outage it waited behind a zero window, and the table was lost. It then waited 26 to 41 s, or with a user time-out of
30 s was lost.

**Cause.** The first outage left the peer's SND.WL1 one past our output. The new table reopened from SND.NXT, which the peer ignored. The filter went higher only for a peer that sent or
probed, and each repeated ACK restarted the peer's persist timer.

**Fix.** The version record now notes any SEQ past the output, as band one, where it noted only a lead of 32 or more. So a refill knows that the peer is likely to be behind its SND.WL1
exactly when it counts more than one band, which also covers a second table loss. It then moves its SEQ as soon as the peer shows its window. That segment answered a pulse which the peer
ignored, so it is not taken to show an idle peer, and the pulse is made again from the new band. Opening the window at once would end a peer that hides input on its last retry.

Two ways to get a lead on no record had to be closed. A resume can commit the input, so the end of a splice reports the band as a commit does. And a held session no longer takes a new SEQ
when its ACK covers the whole segment, since that ACK is new by itself.

A commit now returns the band in its reply. The library used to ask for it with a second call, which every waiting session of a recovery would have paid.

**Options that lost.** Pulsing every session from the new band would put every idle peer's NAT on its short timer. The top bit of the record's field is free for a flag, but 0.3.0
would read it as 32,768 bands after a rollback.

**The simulation** now keeps the band in its record, restarts Linux's persist timer at each ACK, and checks the pace after a table loss in an outage if the peer had nothing in flight. Restarting
the timer at keep-alives too hung plain TCP with no fault at all, as it would real Linux, so the model leaves those out. The stricter check found [N1](N1-answer-kept-from-the-socket.md) and
[N2](N2-probe-data-waits-for-the-timer.md).

**Tests.** `test_a_silent_peer_gets_its_window_from_past_a_lost_tables_seq` in `tests/wire/test_rebuild.py`, and two in `LostWl1` in `tests/protocol/refill_test.cpp`.

**Cost.** After a table loss, such a session needs one more pulse, which takes 0.1 to 0.2 s and a round trip, and uses 128 SEQs of the peer's window in place of 64. The first commit after a
stall takes two system calls for its batch. The format of the record is unchanged.
