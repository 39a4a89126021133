# N2. After a table loss, a download to a peer with a shut window waits for our own timer

Status: fixed

**Found by** the simulation, once it checked the pace after a table loss.

**How it showed.** A peer stops reading, and the table is lost in an outage. When the peer's window opens, the download stands still for up to as long as it had been shut. Nothing is lost. About four in a million
drawn schedules meet it.

**Cause.** After a table loss the filter lends the socket room to probe with data, because some stacks answer nothing else. The peer drops that data, and the socket's retransmission timer backs off. When the window
opens, the socket sends new data behind the hole, and fills the hole only when that timer ends.

**Fix.** The room is lent only once two empty probes have gone unanswered. One is not enough, since Linux limits the rate of its answers.
`simulation.probe_data_waits_for_the_timer` fell from 2,939 failures in 100,000 seeds to none.

That left the new socket's first 1 KiB, which went out before the peer had spoken. Such a socket now starts with a zero window, and a probe
asks the peer for its own. The filter answers the socket's window probe itself if the peer's answer did not reach the socket.

**Failed attempts.** The zero window alone hung 43 of 500,000 schedules. The filter had learned the window from a segment that it answered
itself, or a second table loss or the session's end came before the socket had sent anything. One of 20 million schedules then showed that a new socket
inherited its predecessor's count of unanswered probes (`simulation.each_socket_counts_its_own_probes`).

**Tests.** `simulation.first_output_meets_a_shut_window`, and `test_after_a_table_loss_stored_output_waits_for_the_peers_window` in
`tests/wire/test_unanswered.py`. Both failed without the fix.

**Cost.** After a table loss, output to a peer that has not spoken since leaves one round trip later. A peer that answers no probe gets it
at the socket's third window probe, after about 1.5 s.
