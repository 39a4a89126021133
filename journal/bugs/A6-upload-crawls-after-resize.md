# A6. A resize stalls an upload for 5 s

Status: partly fixed

**Found by** an independent test of the core under load, by a model that had not written it.

**How it showed.** A reload changed the table's size during an upload of 5 MB/s on a 100 ms link. The next reply took 5 s.

**Cause.** A run of segments is lost at once. A sender without SACK sends one of them again for each round trip.

**Fix.** SACK is now offered by default, for [R1](R1-stale-retry-clock.md), and the finder's script then takes at most 1.0 s. A peer that offers no SACK is as slow as before.

**Test.** `test_sack_is_agreed_unless_the_service_turns_it_off` in `tests/wire/test_handshake.py` holds the default. With
`sack = false` the finder's script still waits 4 to 6 s. Four versions of an expected-failure test, with uploads of up to 30 MB through a
resize on a 100 ms link, did not show the wait. With a paced upload, `test_an_upload_without_sack_keeps_its_pace_through_a_resize` in
`tests/known/test_waits.py` showed it in two runs of four, and is expected to fail. [A3's](A3-hole-at-restart.md) shows the same recovery after a crash.
