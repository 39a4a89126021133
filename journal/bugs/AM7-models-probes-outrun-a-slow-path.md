# AM7. The simulation fails a peer that spends its probes within one round trip

Status: open

**Found by** the simulation, with the seeds 12246946373520112, 12246946384501538 and 12246946385406860.
That run was on [a branch of 0.5.0](../experiments/front-and-speed/README.md).

**How it shows.** The round trip is 0.6 to 1.8 s, and a peer like Windows with three retries gives up behind a zero window. In two seeds its probes were still on the path when the table, the daemon and the application were all gone.
In the third, the path lost two keep-alives' exchanges, and the peer gave up before its one probe had arrived. No running filter had a segment to answer.

**Cause.** It lies in the simulation. The model adds the round trip to its RTO, but not to its first probe time of 0.3 s, although RFC 9293 section 3.8.6.1 bases that on the RTO. And the checker counts a try as having got through when it is sent and not lost.

**To try.** Count a try when it arrives, or lengthen the model's probe time. Either eases the check, so it needs a review by someone else, and neither was done.

**Since then** 1.5 million fresh schedules of 0.6.0 showed neither this nor [AM5](AM5-peer-of-a-lost-session-times-out.md), which is too few to show that they are gone. Two of them failed the check of our socket's echoes.
In the one that was read, the model's socket had retransmitted past the end of all that the filter had let it send, which Linux cannot do. So that too seems to lie in the model.

**Test.** The third of those seeds still fails on 0.6.0. [`left/simulated_peer_gives_up.py`](../../tests/finds/left/simulated_peer_gives_up.py) with `WHAT=probes` runs its shrunk scenario, with a first probe after 0.1 s, and is expected to fail. So did 412 of 300,000 schedules, and none whose first probe waited for the RTO.
