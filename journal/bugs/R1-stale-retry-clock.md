# R1. After a jump in the path's delay, a short stall drops Linux terminals

Status: fixed

**Found by** an independent test of the whole system under load, by a model that had not written it.

This file is also the account of [W1](W1-slow-commit-after-outage.md).

**How it showed.** The round trip rose to half a second for a moment, with no loss. Much later the gateway froze for 2 s, and most busy terminals got
`ETIMEDOUT` within 0.7 s: 174 of 200 with `tcp_retries2=5`, and 84 of 100 stock ones after 16 minutes. A plain server lost none.

**Cause.** We assumed that an ACK which moves gives a peer all its retries back. Linux limits retries by time, from its first retransmission, and keeps that time
until its recovery ends. A sender without SACK can be left with a wrong count of retransmitted segments, and then keeps it for good. Once the limit has passed, it forgives
one time-out behind an open window and gives up at the second. The filter shut the window only for a retransmission that came after 0.5 s, which is the second. And by
striking SACK from every SYN it put every Linux peer at risk.

**Fix.**
- The window is shut at the first time-out: a repeat of the oldest uncommitted byte, at least 100 ms after that began to wait. A tail loss probe repeats the newest
  segment, and a copy that the path made comes at once, so neither shuts it.
- A splice and a paced reopening use the same 100 ms to decide that only the commit may reopen. They had 0.5 s and 2 s.
- `sack` is true by default. A user time-out is judged by the stale time at the first time-out even behind a zero window, so nothing but SACK saves such a peer.

**Options that lost.** With no least wait, every duplicated packet would shut a window and use up a SEQ. A zero window sent unasked after 150 ms needs the
daemon, and by the finder's trial saves nobody more.

**The simulation** had a copy of the product's 0.5 s in its excuses, which is gone. My first replacement held every retry that arrived against the filter, and failed 16 of 600,000
schedules. In the two that I traced, the path had lost all earlier tries, and nothing shows the first copy that arrives to be a retry. The rule is now that a peer may give up only if at most
one of its tries got through.

**Tests.** `simulation.one_time_out_forgiven` (1,952 of 2,000 seeds fail with the old protocol, and none of 20,000 now),
`Live.TheFirstTimeoutShutsTheWindowButNeitherATailProbeNorThePathsCopy`, and `tests/protocol/echo_test.cpp`.

**Cost.** Holdfast sends no SACK blocks, and Linux ignores bare duplicate ACKs once SACK is agreed, so each lost segment of an upload waits for a time-out. By
[the measurements of that choice](../sack.md), at 1% loss a BBR upload falls from about 18 to 3 Mbit/s, and a cubic one stays near 3.3. BBR downloads double. A commit that takes over
200 ms now costs a zero window and a few more packets.

Measured in turn with 0.3.0 on an idle machine of 32 cores, three runs each, with the other fixes up to eb4b11e in the candidate too:

| | 0.3.0 | With the fix |
|---|---|---|
| 20 cubic uploads at 1% loss (`experiments/sack/uploads.toml`), Mbit/s in all | 78, 79, 79 | 65, 62, 69 |
| Their requests' p99, s | 1.9, 2.0, 1.9 | 4.7, 6.1, 3.8 |
| `scenarios/wan.toml`, p99 latency before any fault, ms | 68, 69, 68 | 328, 270, 238 |
| Its resume, p99.9 after 4 s | 1.08, 1.04, 1.12 | 1.13, 1.27, 1.44 |
| The same after 20 s | 1.08, 0.93, 1.15 | 1.02, 1.26, 1.30 |
| Sessions lost | 0, 0, 0 | 1, 0, 0 |

The lost session was a peer with neither timestamps nor SACK, whose last request was still unacknowledged 30 s after the run. That fits K33, but there is no capture. I did not measure SACK apart
from the other fixes. The default also stalled uploads from peers without timestamps, which [M4](M4-sack-without-timestamps.md) cured.

**Since 0.5.0** SACK is off again, and [the echo](../echo.md) saves a peer that has a user time-out.
