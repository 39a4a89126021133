# OP3. A switch that is taken back can leave no gateway running

Status: fixed

**Found by** an independent test of the operator's tools at 0.5.0, by a model that had not written the product.

**How it shows.** If `gateway-switch` takes a release back and the old one cannot start, no gateway runs and every session is reset.
All 50 sessions were lost when the old program needed the library of 0.4.0, and also when the store had too many rows for it (KB38).

**Cause.** By reading, `take_back` stops the new instances before the old release has stood by, and exits at the failure. `return_to_single` has the same order.

**Fix.** If the old release cannot start, the script gives the sessions back to the new one and says so. It does the same if the old one starts and does not resume the sessions, provided that the new one had resumed them.

**What was tried or rejected.** Letting the old release stand by first would spare a pause. But the single unit cannot stand by, and a new release that hangs may keep the old one from starting.

**Test.** `test_a_release_stays_if_the_one_before_it_cannot_serve_again` in `tests/daemon/test_switch.py`.

**Cost.** Taking a release back after its watch takes 3 s more. If the old one starts and serves nobody, the sessions wait for 30 s.
