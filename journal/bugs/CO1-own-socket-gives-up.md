# CO1. The gateway's own socket gives up after one second of loss

Status: open

**Found by** an independent test of the filter and the pacer at 0.5.0, by a model that had not written the product.

**How it shows.** After a jump in a path's delay, one second of loss can make the gateway's socket time out and reset its terminal.
With stock settings, 17 of 100 sessions ended as `timed_out` when the loss came 935 s after the jump. Quick restarts on a path of 600 ms have the same effect as a jump. Release 0.4.0 and `sack = true` lose none.

**Cause.** The filter takes SACK from our socket as well as from the peer, but applies the echo rule of R1 only towards the peer. By reading, an old echo lets the socket undo a time-out, after which Linux keeps that retransmission's time for good.

**To try.** Without SACK, give our socket no echo on a partial ACK.

**What is unsound.** A socket that alone believes in SACK ignores duplicate ACKs. Splicing again after the time-out only hides the fault.

**Test.** [`core/gateway_gives_up_in_a_blink.py`](../../tests/finds/core/gateway_gives_up_in_a_blink.py) shows it, and is expected to fail.
