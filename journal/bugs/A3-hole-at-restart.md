# A3. One lost segment and a short crash cost an upload 25 s

Status: fixed

**Found by** an independent test of the core under load, by a model that had not written it.

**How it showed.** A terminal uploaded 500 kB on a 100 ms link, and the worker crashed before a hole was filled. The reply took 25 s.

**Cause.** A run of segments is lost at once. A sender without SACK sends one of them again for each round trip.

**Fix.** 0.4.0 offered SACK, which hid it from most peers. Now [the filter lets the peer time out](../long-holes.md), and the rest of such an upload takes
about a second.

**Tests.** `tests/protocol/hole_test.cpp`, and `test_a_long_hole_draws_too_few_duplicate_acks_for_a_fast_recovery` in `tests/wire/test_holes.py`. The timed
expected failure passed 12 runs of 12, and gave way to [an experiment](../experiments/holes/test_uploads.py) that measures more cases.
