# K32. Terminals with keep-alives are lost in an outage on a link with a short queue

Status: open

**Found by** the drill, with `bench/scenarios/wan-short-queue.toml`. An independent test under load found the
cause.

**How it shows.** Up to 15 of 500 gave up, 7 to 10 s into a 20 s outage, on a shared link with 5 ms of queue.

**Cause.** Each lost three keep-alives in a row on the way in, among the others' retransmissions. Those came
in bursts because all terminals shared one kernel's timer wheel, so separate machines should suffer less.

**To try.** Send unasked ACKs while a session is held. Any ACK clears Linux's count of probes.

**Test.** `test_a_peer_outlasts_the_loss_of_its_keep_alives_in_an_outage` in `tests/known/test_peers.py`,
which is expected to fail. It drops one terminal's keep-alives by a rule, since the crowd takes thousands of
sessions.
