# AM2. Input can wait over a second behind the byte whose ACK is kept back

Status: fixed

**Found by** the simulation, once in 20 million schedules (seed 8309298136745720). The seed also fails without [AM1](AM1-socket-never-sees-the-peers-window.md)'s fix.

**How it shows.** After a paced recovery the filter acknowledged all but the last byte, as it does for a peer that may be lwIP. This one was like BSD, with Nagle's rule, and sent nothing until its own time-out of 1 s. Nothing was lost.

**Cause.** By reading the trace, a peer that has probed must answer four probes before it gets the last ACK, and only three had left by then.

**Fix.** The gaps between those four probes no longer grow. Each is 0.1 to 0.2 s.

**Test.** `Timer.TheProbesThatFreeALastByteLeaveWithinASecond`.
