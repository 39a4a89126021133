# K32. Terminals with keep-alives are lost in an outage on a link with a short queue

Status: partly fixed

**Found by** the drill, with `bench/scenarios/wan-short-queue.toml`. An independent test under load found the
cause.

**How it shows.** Up to 15 of 500 gave up, 7 to 10 s into a 20 s outage, on a shared link with 5 ms of queue.

**Cause.** Each lost three keep-alives in a row on the way in, among the others' retransmissions. Those came
in bursts because all terminals shared one kernel's timer wheel, so separate machines should suffer less.

**Fix.** A peer that has sent two keep-alives within 5 s already got unasked ACKs after a resume. It now gets them for the first 20 s of a
hold too, about once a second, unless it has input in flight. Any ACK clears Linux's count of probes, and these have to cross the link only
in the direction that is idle in an outage. The finder's script then lost none of 4,500 sessions, in one run.

**Test.** `test_a_peer_with_frequent_keep_alives_gets_acks_unasked_in_an_outage` in `tests/wire/test_unanswered.py`.

**Cost.** One tick and one ACK a second for each such session while it is held. They need the daemon.

**What is left.** A peer gets none if fewer than two of its keep-alives have arrived. Sending them to every held session would cost 60,000
segments a second. `test_a_peer_outlasts_the_loss_of_its_keep_alives_in_an_outage` in `tests/known/test_peers.py` shows that, and is expected to fail.

That test's link drops all that the peer sends, and [beside a stopped plain server](../experiments/plain-controls/test_controls.py) the wire is the same: three keep-alives, and a RST after 4 s. A filter that has seen no
keep-alive cannot tell this peer from any idle one. What is ours is only that the other peers' retransmissions fill the link.

**Since 0.5.0** one keep-alive is enough, if it came within 5 s of the peer's last input, and the session remembers it for good. Before, our own ACKs after one
outage kept the peer from sending any, so that it had no guard in the next. A session that waits in a paced recovery now has the guard too.
`Timer.OneEarlyKeepAliveEarnsAcksInEveryLaterOutage` holds that.
