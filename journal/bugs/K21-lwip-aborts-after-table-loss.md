# K21. lwIP with assertions aborts after a table loss

Status: partly fixed

**Found by** [the independent check](../independent-check.md) of 0.3.0, as its finding 45.

**How it shows.** One of five lwIP terminals ended with "persist ticking with empty send buffer", with no
fault on the link.

**Cause.** lwIP stops its persist timer only when an open window lets it send. After the table loss, the ACK
for all its input came with a zero window.

**Fix.** When a commit or a resume moves the commit point behind a zero window, the ACK stops one byte short. It goes on when the peer
sends more than a probe, when it is known to have the open window, when it answers a probe, or at the timer's third tick. The last two are for peers that have yet to
time out, and so send nothing. Only a peer without timestamps and with a window scale of 3 or less is treated so, which spares Windows. It
must not be retransmitting behind the zero window, and at least two bytes must be waiting, since Linux needs an ACK that moves.

A first version asked for no window scaling at all, and missed Debian's lwIP, which offers a scale of 1. The next let only whole segments end
the wait, and a peer with three retries gave up when all of those came in fragments (`simulation.retry_in_fragments_for_a_kept_byte`).

**Test.** `test_lwip_outlasts_a_reply_that_was_stored_before_a_table_loss` in `tests/peers/test_lwip.py`, which runs lwIP itself.

**Cost.** Such a peer gets its last ACK after an outage one round trip later. If it has nothing to send again, that is 0.1 to 0.2 s more,
or about 0.7 s if it answers no probe. A reply does not wait, but the rest of a request can ([Z3](Z3-kept-byte-delays-a-request.md)).

**What is left.** If the table is lost after the commit and before the ACK has arrived, the record says that all is acknowledged, and so does
the new table. A lower ACK could be an old one, whose window a peer ignores. Sending each ACK twice, first one byte short, would not
be enough, because a probe carries an ACK too, and lwIP takes the ACK of any segment. The cure needs the record to say that the byte is waiting. Lost updates
and timestamps are [now covered](K22-lwip-aborts-on-lost-update.md). `test_lwip_outlasts_a_table_loss_just_after_its_commit` is expected to fail.

**Measured cost.** This fix was timed together with all the others from 563a749 to b8e37a6, in turn on an idle machine of 32 cores, three runs each. No run lost a session or broke a promise.

| | 563a749 | b8e37a6 |
|---|---|---|
| `scenarios/tollgate.toml`, the worst fault's resume p99.9, s | 0.41, 0.40, 0.38 | 0.42, 0.40, 0.41 |
| Its CPU seconds for each Gbit | 5.3, 5.2, 5.2 | 5.3, 5.1, 4.8 |
| `scenarios/wan.toml`, resume p99.9 after 4 s | 1.50, 1.27, 1.51 | 1.57, 1.57, 1.15 |
| The same after 20 s | 1.26, 1.08, 1.54 | 1.01, 1.17, 1.15 |

The differences are within the spread of the runs. Both builds miss the 1.09 s that is required on the shared link.
