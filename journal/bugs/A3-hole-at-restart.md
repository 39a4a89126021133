# A3. One lost segment and a short crash cost an upload 25 s

Status: partly fixed

**Found by** an independent test of the core under load, by a model that had not written it.

**How it showed.** A terminal uploaded 500 kB on a 100 ms link, and the worker crashed before a hole was filled. The reply took 25 s.

**Cause.** A run of segments is lost at once. A sender without SACK sends one of them again for each round trip.

**Fix.** SACK is now offered by default, for [R1](R1-stale-retry-clock.md), and the finder's script then takes 1.5 s. A peer that offers no SACK is as slow as before.

**Test.** `test_sack_is_agreed_unless_the_service_turns_it_off` in `tests/wire/test_handshake.py` holds the default. None measures the wait.

What is left is shown by `test_an_upload_without_sack_recovers_from_a_hole_at_a_crash` in `tests/known`, which is expected to fail.
