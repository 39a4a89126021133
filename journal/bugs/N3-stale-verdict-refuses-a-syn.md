# N3. A SYN could be refused although a session was held

Status: fixed

**Found by** the wire tests in a virtual machine on Linux 6.12, whose emulated processor widens every race.

**How it showed.** `test_a_syn_during_the_outage_is_answered_and_its_connection_is_offered` opened the service's first session, killed the gateway and sent a SYN. No SYN-ACK came.

**Cause.** A sweep counts the sessions, and afterwards writes `Prospect::vacant`. The filter clears that flag at a connection's SYN. If the first session's SYN came before the write and its entry after the count, the sweep set the flag again, and the filter let the kernel's RST through until the next sweep. 0.3.0 has the same race.

**Fix.** A count says nothing certain while connections can open. So a service is vacant only if it had no listener either before the count or after it.

**Test.** `test_a_syn_is_answered_although_the_last_sweep_missed_the_only_session` in `tests/wire/test_handshake.py` puts a sweep inside the first handshake, and then freezes the daemon. Without the fix the next SYN is refused every time.

**Cost.** When a gateway with no session exits, SYNs are answered and held, and not refused, until the sweep that its exit asks for, about 0.1 s later.

**Wrong guesses and other designs.** The race was first thought to need a session that opens between the count and the write, which no test could stage. A handshake that merely spans the sweep is enough. For a while the wire tests waited for a second sweep, which only hid the bug. A counter of openings that the filter compares with the one that the sweep saw would be exact, but it changes the table's layout, and still misses a handshake in progress.

`test_a_peer_that_missed_the_syn_ack_connects_after_the_crash` failed in the same run for another reason. Its service had no session, and the peer repeated its SYN during the slow restart, so the refusal was the intended one. That test now opens a session first.
