# N2. After a table loss, a download to a peer with a shut window waits for our own timer

Status: open

**Found by** the simulation, once it checked the pace after a table loss.

**How it shows.** A peer stops reading, and the table is lost in an outage. When the peer's window opens, the download stands still for up to as long as it had been shut. Nothing is lost. About four in a million
drawn schedules meet it.

**Cause.** After a table loss the filter lends the socket room to probe with data, because some stacks answer nothing else. The peer drops that data, and the socket's retransmission timer backs off. When the window
opens, the socket sends new data behind the hole, and fills the hole only when that timer ends.

**To try.** Lend the room only once an empty probe has gone unanswered.

**Test.** `simulation.probe_data_waits_for_the_timer`, which is expected to fail.
