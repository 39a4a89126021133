# Y105. An outage resets any number of streams if their requests come seconds apart

Status: fixed

**Found by** an independent test of the last fixes, by a model that had not written them.

**How it shows.** A handler's posting failed for 80 s while saves still worked, and twelve terminals paid 7 s apart. Eleven were reset. When all paid at once, none was.

**Cause.** Since the fix of [Y86](Y86-bad-answers-on-several-links.md), up to three suspects are reset. Each of these is reset before there are four.

**Fix.** That of [U82](U82-outage-blames-the-handled-stream.md): no stream is reset within 15 minutes, however few fail.

**Test.** `test_a_database_that_stays_down_does_not_cost_the_few_busy_sessions` in `tests/python/test_blame.py` covers one such group. The twelve terminals were not run again.
