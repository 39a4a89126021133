# BK3. `gateway-switch` keeps a bad release, because it goes back to one that it has already found unable to serve

Status: fixed

**Found by** an independent test of the switch and the units, by a model that had not written them.

**Kind and promise.** Lost sessions, from the fixes of OP3 and BC4 together. P-ops-8: a release that does not resume the sessions is reverted.

**How it shows.** A switch from `first` to `second` fails its watch, and `first` can no longer start, so `second` stays and serves well. A later switch to `idle`, which resumes nothing, says "first cannot serve, so idle stays". `second` is never tried, and nobody serves the sessions (2 of 2 runs, on the tests' stand-in for systemd). The link `previous` then names `first` too, so by reading `--back` cannot reach `second` either. With `HOW=back`, an interrupted `--back` from `second` to `first` makes the next failed switch start `second`, the release that the operator had rolled back, although `first` was serving.

**Control.** If the earlier commands end in order, the serving release comes back in both forms.

**Cause.** `reinstate` exits without removing the link `proven`, and an interrupted run leaves it too. It never lapses, so any later switch takes it for `before`. `--back` also writes the release that is being left into it.

**Fix.** The link `proven` counts only when the same program is given again. `--back` does not write it, and a failed return removes it.

**Test.** `test_a_failed_switch_goes_back_to_the_release_that_an_interrupted_one_left_serving` in `tests/daemon/test_switch.py`. Both forms of the script then held.
