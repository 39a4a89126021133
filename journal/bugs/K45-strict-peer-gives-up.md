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

**Why no filter can save it.** This is the wire [beside a stopped plain server](../experiments/plain-controls/test_controls.py), after 10,000 bytes of output have filled the peer's buffer:

```
both      host > seq 10000 ack 100 win 64140   the first request is acknowledged
          peer > seq 100 len 100 win 0
plain     host > seq 10000 ack 200 win 64040   and the peer lives
Holdfast  host > seq 10000 ack 100 win 0       four times, and the peer gives up after 4.5 s
```

The peer accepts only SEQ 10000, has taken a window at that SEQ with ACK 100, and shrinks it only for a higher ACK. Every higher one covers an uncommitted byte.
Keeping one committed byte's ACK in reserve fails too, because the peer repeats that byte, and the reserve is spent within one timeout. Keeping one byte of the peer's
window unused would leave a SEQ, but would hang a program that waits for a full buffer.

**Test.** `test_a_strict_peer_with_a_full_buffer_outlasts_an_outage` in `tests/known/test_peers.py`, which is
expected to fail.
