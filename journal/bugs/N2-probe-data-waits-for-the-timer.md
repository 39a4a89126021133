# N2. After a table loss, a download to a peer with a shut window waits for our own timer

Status: partly fixed

**Found by** the simulation, once it checked the pace after a table loss.

**How it shows.** A peer stops reading, and the table is lost in an outage. When the peer's window opens, the download stands still for up to as long as it had been shut. Nothing is lost. About four in a million
drawn schedules meet it.

**Cause.** After a table loss the filter lends the socket room to probe with data, because some stacks answer nothing else. The peer drops that data, and the socket's retransmission timer backs off. When the window
opens, the socket sends new data behind the hole, and fills the hole only when that timer ends.

**Fix.** The room is lent only once two empty probes have gone unanswered. One is not enough, since Linux limits the rate of its answers.
`simulation.probe_data_waits_for_the_timer` fell from 2,939 failures in 100,000 seeds to none.

**Cost.** A peer that answers only data is probed with it two probes later.

**What is left.** If the peer has not spoken since the table was lost, the new socket's first 1 KiB leaves before the shut window is
known, with the same effect. Keeping it back would cost every rebuilt session a round trip. `simulation.first_output_meets_a_shut_window`
shows it, and is expected to fail.
