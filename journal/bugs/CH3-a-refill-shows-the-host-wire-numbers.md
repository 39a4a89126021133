# CH3. During a refill, the host's firewall sees a held session's segment with the wire's numbers

Status: fixed

**Found by** an independent search for the gate's chance failures, by a model that had not written the filter.

**How it shows.** `test_a_stateful_firewall_on_the_host` counted one invalid packet after a crash and a table loss, in 1 of 72 runs with no delay injected. No session was harmed.

**How it was traced.** We let the firewall's rule put each invalid packet's port, SEQ, ACK and window into a set, and captured what netfilter saw. Four of 182 runs failed, 14 at a time on five cores.
All four packets came from the peer on `eth0`. In the two captures that we read, one was a window probe and the other a retransmission, and each had the wire's SEQ, where conntrack had only seen the socket's shifted one.

**Cause.** Between the switch to the new table and a session's refill, its segments have no entry. With the application dead they have no socket either, and `hf_without_entry_in` passed such segments on, in case the host translates them for someone else.

**Fix.** During a refill, the filter drops a segment for a service's port unless it has an ordinary socket, or one that is half open or in TIME-WAIT. The daemon already answers such segments when the refill ends.

**Rejected.** The test could have ignored what arrives during a refill. But a firewall that logs invalid packets, or bans their senders, would go on seeing them.

**What is left.** A segment that is between the new program and the old one as the turn passes is taken by neither. That window lasts microseconds, and we have not seen it hit.

**Test.** `test_the_host_sees_no_segment_of_a_held_session_while_the_table_is_refilled` in `tests/daemon/test_missed_segments.py` stops the daemon as its refill begins. Without the fix, both copies of the request reached the host.
Its first form stopped the daemon too early, and passed without the fix. With the fix, the traced form of the firewall's test passed all 240 runs on the same five cores.

**Cost.** A connection that the host translates on a service's port stalls for the length of a refill, or until the next start if the daemon dies in one.
