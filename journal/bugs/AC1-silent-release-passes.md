# AC1. A release that answered nothing was called well

Status: fixed

**Found by** [an independent test](../reports/rollouts-packages-and-links.md), by a model that had not written that code.

**How it showed.** Sixty terminals each sent one request and waited. `gateway-switch` kept a release that never replied, and exited with 0.

**Cause.** `verify` compared replies with requests, and terminals that wait send too few requests to judge by.

**Fix.** It also counts the sessions whose last input has had no reply. The same trial was then rolled back.

**Test.** `test_a_release_that_takes_requests_and_answers_none_is_taken_back` in `tests/daemon/test_fleet.py`.
