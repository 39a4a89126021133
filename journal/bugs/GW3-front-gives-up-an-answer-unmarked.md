# GW3. The front gave up an answer without marking the time-outs that waited for it

Status: fixed

**Found by** a reading during [the port of the gateway](../porting-the-gateway.md). No release had this bug.

**How it showed.** An issuer's answer kept killing the front's workers, and was kept as an undelivered row. Its payment's time-out then ran with no `may_overtake`, so an approved payment was reversed as an unanswered one.

**Cause.** The engine marks running deadlines when it gives input up. The front has a blame of its own, and gives up by an ordinary commit, which the engine took for a handled message.

**Fix.** The engine goes by what the commit does. If an upstream's step puts its own message under its undelivered key, or breaks its link off, the rows of every worker that are due from that message's arrival on are marked. Netty's gateways keep messages in the same way, and so get the same marks.

The first version did this for terminals too. But Netty keeps each request that throws, so any terminal could have had every deadline of the gateway marked. A single store does not mark for that either. Nor is an issuer that has dialled in covered before it has been made an upstream, which seed 248 showed while the simulated switch still gave up such answers.

**Test.** `test_a_time_out_is_marked_if_the_answer_that_it_waited_for_is_given_up` in `tests/front/test_workers.py`. In `gateway-simulation`, one answer in eleven is given up, at the link's worker or at its home. `engine.catches_GW3` plants the bug again, and `engine.catches_no_marking_letter` leaves the other workers out.
