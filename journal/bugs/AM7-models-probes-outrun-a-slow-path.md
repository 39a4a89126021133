# AM7. The simulation fails a peer that spends its probes within one round trip

Status: open

**Found by** the simulation, with the seeds 12246946373520112, 12246946384501538 and 12246946385406860.
That run was on [a branch of 0.5.0](../experiments/front-and-speed/README.md), and has not been repeated on this code.

**How it shows.** The round trip is 0.6 to 1.8 s, and a peer like Windows with three retries gives up behind a zero window. In two seeds its probes were still on the path when the table, the daemon and the application were all gone.
In the third, the path lost two keep-alives' exchanges, and the peer gave up before its one probe had arrived. No running filter had a segment to answer.

**Cause.** It lies in the simulation. The model adds the round trip to its RTO, but not to its first probe time of 0.3 s, although RFC 9293 section 3.8.6.1 bases that on the RTO. And the checker counts a try as having got through when it is sent and not lost.

**To try.** Count a try when it arrives, or lengthen the model's probe time. Either eases the check, so it needs a review by someone else, and neither was done.

**Test.** None.
