# V82. gateway-switch keeps a release that answers nobody

Status: fixed

**Found by** an independent test of the operator's procedures, by a model that had not written them.

**How it shows.** In the move from `gateway.service`, the script said that a release was serving which had only stood by. The operator then stopped the old unit, as the manual said, and all 40
terminals were reset. It also says so of a release whose `on_resume` or `on_input` throws for every session. None of 200 terminals had an answer in the next 15 s, though `--back` saved them all.

**Cause.** The script asks the daemon whether the sessions are live. In the first case the old unit still had them. In the second the server has resumed them and set them aside, which the daemon does not know.

**Fix.** The first switch stops and disables a running `gateway.service` itself. It brings that unit back if the new release does not resume the sessions.

**Test.** `test_a_single_unit_is_replaced_only_by_a_release_that_resumes_its_sessions` in `tests/daemon/test_switch.py`, which failed without the fix.

**Cost.** The first switch takes a running unit named `gateway` for the one that it replaces.

**The release that throws** was kept until 0.5.0. Such a worker exits once, and the script could have taken a changed process id for a failure. We did not build that, because a sound worker is also
replaced after a lone crash. The server now tells the daemon how many events it has set aside, and the script watches the release with [`holdfast verify`](../verify.md).
`test_a_release_that_throws_for_every_session_is_taken_back_with_no_loss` in `tests/daemon/test_fleet.py` replaces the expected failure, which asked for the sessions to be listed as held. They are still listed as live.
