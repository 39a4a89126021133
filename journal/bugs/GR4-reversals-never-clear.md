# GR4. The example switch's reversals kept its issuer overloaded

Status: fixed

**Found by** a trial of public reports of faults in the field, by a model that had not written the code.

**How it showed.** The issuer took 400 messages a second, the terminals needed 160, and the time-out was 3 s. After an outage of 18 s nothing was approved from the 5th second to the 60th, and about 10,700 payments were declined (3 runs).
Reversals took about 80% of the issuer's time. With no outage, or a time-out of 10 s, none was declined.

**Cause.** The whole backlog went to the issuer at once, and its tail timed out. Each reversal was then repeated at every time-out, behind its own unanswered copy.

**Fix.** `Step::may_open(prefix, most)` limits what is open at an upstream, in every language and behind the front. The example declines a payment while 1,000 payments or 1,000 reversals are open.
It repeats a reversal after 1, 2, 4 and up to 64 time-outs, and starts again on a new link. In the same load, 1,815 payments of the backlog were declined, and none in the last 20 s, in which 3,203 were approved (one run). The two changes were not measured apart.

**Why the limit counts rows.** The library cannot tell which message answers which request, or whether one ever will. The application already says so with the row that it puts and takes, and that row outlasts a crash. So the limit needs no stored state of its own.
A count looks once at each block of 256 to 512 rows, and stops at the limit. A step that was told yes holds its place until it is over, or four threads and a batch of 64 would each pass the limit.

**Rejected.** Counting messages sent less messages received leaks a place for each answer that never comes. Holding the terminals' input back would stop the requests for other upstreams too, and the time-outs that free the places would wait for that very input.
Queueing the excess would decline fewer, and a program can do that with rows. The example does not, since a reversal would then have to find its payment in a second place.

**Tests.** `test_payments_beyond_the_limit_are_declined_and_never_reach_the_issuer` and `test_a_reversal_is_repeated_ever_more_rarely_on_each_link` in `tests/steps/test_switch.py`. `tests/steps/plain.py` checks the call.

**Cost.** A burst above the limit is declined, even if a fast issuer could have answered it. The limit is the example's fifth argument.
