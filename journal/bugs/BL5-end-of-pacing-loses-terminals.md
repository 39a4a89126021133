# BL5. The end of pacing loses terminals that release 0.5.0 kept

Status: open

**Found by** an independent test of the wire, by a model that had not written it.

**How it showed.** 900 Linux terminals with `tcp_retries2=5` shared a link of 2 Mbit/s with a queue of 100 ms, and each made two requests in an outage of 17 s.
In five runs 74 to 121 of them timed out after the return. Release 0.5.0 lost none in four runs, and 26 in a fifth. With replies of 1,200 bytes on 1 Mbit/s, this build lost 90 and 27, and the release none.
At 20 Mbit/s none was lost, nor with `tcp_retries2=8`. It widens AC3.

**Cause.** By reading, it came with the fix of [CO2](CO2-pushes-keep-windows-shut.md). `is_metered` ends pacing 6 s after each session's resume, and all sessions resume together.
So every remaining window opens at once: the link dropped 1,700 to 2,400 packets between the sixth and the eighth second, against under 200 with 0.5.0.
Peers then retry behind an open window, where Linux counts their retries. They gave up more than 14 s after the return.

**The other side.** With a user time-out of 30 s and stock retries on 1 Mbit/s, this build lost 2 of 900 and the release 252, in one run each. So the bound helps those terminals.

**An attempt, which is in the product.** A peer with a user time-out needs its ACK, and not its window. So after 6 s Linux gets that ACK with the window still zero, and pacing itself ends only after 20 s.

**It did not cure the loss.** Four runs then lost 3, 6, 88 and 364 of 900, on a busy machine, while two runs of 0.5.0 beside them lost none. So the end of pacing was not the whole cause.
Without the early ACK, three runs lost 8 to 28. With reopenings also kept behind repeats for 6 s, three lost 69 to 110. With retries left unanswered again, as before [BA2](BA2-pacer-loses-quick-retriers.md), four lost 0, 0, 35 and 118. The link already drops more in the first 2 s than with 0.5.0.
The case with a user time-out was not run again.

**Test.** `Queue.LinuxGetsItsAckInTimeWhileItsWindowStillWaits`.
