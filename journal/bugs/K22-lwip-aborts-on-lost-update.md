# K22. lwIP with assertions aborts if one window update is lost

Status: partly fixed

**Found by** [the independent check](../independent-check.md) of 0.3.0, as its finding 41.

**How it showed.** Two of eight lwIP terminals aborted at a return during 20% loss.

**Cause.** If the reopening is lost or late, the ACK behind it empties lwIP's queue while its persist timer
runs.

**Fix.** The same as for [the abort after a table loss](K21-lwip-aborts-after-table-loss.md). The reopening now leaves at least three times before the
full ACK does, where it left once.

That still failed if all of those were lost, if the request had one byte, or with timestamps. A peer that has probed our zero window with a byte is
not Linux, and will speak again. So for it the ACK now waits in those cases too, and no tick ends the wait. It ends when the peer sends more than a
probe, confirms the window, answers four probes, or sends the last byte twice.

**Tests.** `test_lwip_outlasts_the_loss_of_one_window_update`, with a request of one byte too, and
`test_lwip_outlasts_the_loss_of_every_early_window_update`, in `tests/peers/test_lwip.py`. They run lwIP itself, and failed without the fix.
Debian's build has no timestamps, so only a unit test covers those.

**Cost.** Such a peer's last ACK can take one more round trip, or four if it sends nothing into the open window.

**Limit.** An outage that ends before lwIP's first probe, which comes after about 1.5 s, gets only the first fix.

**Test of what is left.** [`left/lwip_aborts_after_a_short_outage.py`](../../tests/finds/left/lwip_aborts_after_a_short_outage.py) makes lwIP itself abort in that way, and is expected to fail. The outage must end in the 1.5 s between the start of lwIP's persist timer and its first probe, so a busy machine can hide the bug.
