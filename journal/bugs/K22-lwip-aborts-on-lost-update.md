# K22. lwIP with assertions aborts if one window update is lost

Status: partly fixed

**Found by** [the independent check](../independent-check.md) of 0.3.0, as its finding 41.

**How it shows.** Two of eight lwIP terminals aborted at a return during 20% loss.

**Cause.** If the reopening is lost or late, the ACK behind it empties lwIP's queue while its persist timer
runs.

**Fix.** The same as for [the abort after a table loss](K21-lwip-aborts-after-table-loss.md). The reopening now leaves at least three times before the
full ACK does, where it left once.

**Test.** `test_lwip_outlasts_the_loss_of_one_window_update` in `tests/peers/test_lwip.py`, which runs lwIP itself. As an expected failure it
dropped every update that lacked the full ACK, for as long as a commit took. It now drops the first, which does not depend on the clock.

**What is left.** If all of those are lost, or the request has one byte, lwIP still aborts. Waiting without end would hang a peer that sends
its next request only after the ACK. `test_lwip_outlasts_the_loss_of_every_early_window_update` is expected to fail.
