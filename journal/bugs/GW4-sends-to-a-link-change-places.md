# GW4. A terminal's sends to one link could change places

Status: fixed

**Found by** a reading during [the port of the gateway](../porting-the-gateway.md). No release had this bug.

**How it showed.** In the simulation, a terminal's second debit reached the issuer ahead of its first, in the seventh schedule once that was checked. A reversal from a new connection could likewise have passed its payment.

**Cause.** A step's effects go to its rows' home, and from there to the link's worker and to the terminal's at the same time. So the terminal's next step could begin, and take a quicker way to the link, while the first message was in the post.

**Fix.** The step comes home behind its message. Its `come_home` carries the workers that it has yet to pass, and goes to the link's worker first. If the step has effects for its own connection too, it returns through the home, so that it stays behind those.
A step whose rows are at its own worker now also counts as away if it sends to another's link.

| Option | Verdict |
|---|---|
| Send all of the terminal's effects by way of the link's worker | A reply such as "accepted" could then be passed by the approval, which comes straight from the home. |
| Count one return for each worker that gets a letter | The terminal's store does not know that number when a step moves, and a return could come ahead of the news of it. |
| Do the same for every send, and not only for a link's | A broadcast would take two hops for each worker, and wait for any that is down. |

**Cost.** A payment has one more entry of a few bytes in a letter. A terminal that sends requests without waiting for replies waits one or two more syncs for each, and also waits while the link's worker is down. One that waits for the issuer's answer loses no time, since that answer sets out later. None of this was timed.

If a worker's loss is accepted, a letter that has such a return may be doubtful. Its connection is then reset, as any is whose step may have been lost.

**Test.** `gateway-simulation` checks the order of each terminal's debits, and `engine.catches_GW4` plants the bug again. Its schedules caught neither a return that skips the home (300 schedules) nor one that is lost with a worker (3,600), so `tests/engine/workers_test.cpp` has a case and a planted bug for each.
