# AN1. A million sessions saturate the host with no fault

Status: open

**Found by** the developers, in one run of `bench/scenarios/million.toml` on [a branch of 0.5.0](../experiments/front-and-speed/README.md). [Later runs](../million-sessions.md#with-the-shortlist-and-the-seal), which survey as proposed below, still overload the host.

**How it shows.** All 16 cores were busy, the payload fell from 1,694 Mbit/s at 0.4.0 to 91, and resume p99.9 rose from 3.1 to 32.8 s. No session was lost.

**Cause.** A connection's first input makes its worker look at every session of its address, and the drill puts thousands on each. That took 6.5 of the cores. The rest was not traced.

**To try.** The branch surveys only the sessions that have had input since the last survey. That brought back 1,299 Mbit/s, but the resume then took 47 s.

**Test.** The suite has none. That scenario shows it.
