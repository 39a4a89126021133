# CO1. The gateway's own socket gives up after one second of loss

Status: partly fixed

**Found by** an independent test of the filter and the pacer at 0.5.0, by a model that had not written the product.

**How it showed.** After a jump in a path's delay, one second of loss can make the gateway's socket time out and reset its terminal.
With stock settings, 17 of 100 sessions ended as `timed_out` when the loss came 935 s after the jump. Quick restarts on a path of 600 ms have the same effect as a jump. Release 0.4.0 and `sack = true` lose none.

**Cause.** The filter takes SACK from our socket as well as from the peer, but applies the echo rule of R1 only towards the peer. By reading, an old echo lets the socket undo a time-out, after which Linux keeps that retransmission's time for good.

**What is unsound.** A socket that alone believes in SACK ignores duplicate ACKs. Splicing again after the time-out only hides the fault.

**Fix.** Without SACK, `echo_for_socket` gives our socket a TSecr of zero if the ACK may leave a retransmission in flight. At first every partial ACK lost its echo, which caused [BL3](BL3-download-crawls-after-a-quick-restart.md). The runs below were made then. Upstream sockets go through the same code.

**Left.** No session was lost in any of eight runs of the finder's script. But in five of seven on the path of 600 ms, one or two terminals of 100 still waited 7 s after a loss of 5 s had ended, which the script also counts.
The sockets of four were read. None counted a stale retransmission, and all were answered within 0.8 s more. Each had a time-out of about 1.45 s before the loss, where its peer had 0.8 s, so its second try fell within the loss and its third came after 10 s.
That is TCP's ordinary back-off. The time-out is that long because a spliced socket's first sample of the round trip is nearly zero, which is [A7](A7-download-slows-after-crash.md).

**Tests.** `Echo.OurSocketGetsNoneWhileARetransmissionStaysInFlight`, and `simulation.delay_jumps_past_our_own_time_out`, which failed 1,993 of 2,000 seeds before. Every drawn schedule now checks the socket's echoes too. [`core/gateway_gives_up_in_a_blink.py`](../../tests/finds/core/gateway_gives_up_in_a_blink.py) is the finder's script.

**Cost.** Eight bytes in each entry.
