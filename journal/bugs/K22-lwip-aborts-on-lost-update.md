# K22. lwIP with assertions aborts if one window update is lost

Status: open

**Found by** [the independent check](../independent-check.md) of 0.3.0, as its finding 41.

**How it shows.** Two of eight lwIP terminals aborted at a return during 20% loss.

**Cause.** If the reopening is lost or late, the ACK behind it empties lwIP's queue while its persist timer
runs.

**To try.** The same as for [the abort after a table loss](K21-lwip-aborts-after-table-loss.md). It costs
peers without timestamps a round trip.

**Test.** `test_lwip_outlasts_the_loss_of_one_window_update` in `tests/known/test_peers.py`, which is expected
to fail. It runs lwIP itself.
