# V27. With a short hold time, gateway-switch kept a release that served nobody

Status: fixed

**Found by** an independent test of the operator's procedures, by a model that had not written them.

**How it showed.** With `hold_seconds = 20` and a release that failed in `on_start`, all 20 terminals were reset, and the script reported success.

**Cause.** The fix of [O11](O11-switch-reports-success.md) extended the hold only after its 30 s. By then no session was held any more, which passed for a resume.

**Fix.** The script extends the hold to 60 s at each look that finds sessions waiting.

**Test.** `test_a_short_hold_lasts_until_a_bad_release_has_been_taken_back` in `tests/daemon/test_switch.py`, which failed without the fix.

**Cost.** A session that was slow to resume has the longer deadline if it is held again within that minute.
