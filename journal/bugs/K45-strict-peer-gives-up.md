# K45. A strict peer whose own window is shut gives up in an outage

Status: open

**Found by** the developers, with [their model of Windows'
timers](../last-gaps.md#a-peer-whose-own-window-is-shut). Real Windows has not been tested.

**How it shows.** The peer's buffer is full of our output, and it sends in an outage. It ignores our zero
window, and gives up after its retries: at 18.9 s in the model. A small window that our own SEQs have used up
does the same.

**Cause.** Such a peer accepts one SEQ, and a smaller window there only with a new ACK. A stopped plain server
gives that ACK, and promise 1 forbids it.

**To try.** None is known for a shut window. For small ones, narrow the band of 64 SEQs that each table uses.

**Test.** `test_a_strict_peer_with_a_full_buffer_outlasts_an_outage` in `tests/known/test_peers.py`, which is
expected to fail.
