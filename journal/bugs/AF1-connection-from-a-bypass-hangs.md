# AF1. A connection that opens while the filter is bypassed can hang

Status: fixed

**How it showed.** In `tests/audit/run --seed 48138 --seconds 80 --terminals 300 --trials leaky`, the daemon, the ruleset and the egress hook were removed together. In two runs, twelve and two
connections that had opened just then were neither served nor reset. That broke promise 4.

**Cause.** The filter had seen the SYN, and none of the SYN-ACKs. It passes the later segments of such a handshake on without its stamp, so that the socket filter keeps them from the
half-open socket. If the gateway was then restarted, the half-open socket was gone, but the note of the SYN stayed. The new listener's socket filter dropped each segment, and so TCP never sent a RST.

The first guess was that the filter and the socket disagreed about the shift. Twelve scripted cases without a restart of the gateway refuted that: each peer that had sent anything was answered or reset.

**Fix.** If the segment would reach a listener, it is treated like any other that has no entry. A peer that sends nothing learns of the loss with its first segment, as on plain TCP when a listener closes in a handshake.

**Test.** `test_a_connection_that_opened_meanwhile_is_reset_once_its_listener_has_gone` in `tests/hosts/test_bypass.py`. All four cases timed out before the fix.
