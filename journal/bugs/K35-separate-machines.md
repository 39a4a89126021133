# K35. Sessions were lost between separate machines

Status: open

**Found by** the drill, on [separate machines](../separate-machines.md).

**How it shows.** At 100 Mbit/s, one terminal with keep-alives gave up 12 s after the return, in one run of
three. When all sessions opened and closed at once, 6, 8 and 873 were lost or unfinished.

**Cause.** It is not known. Overflowing queues are the guess.

**To try.** Run it again with a capture, now that retries are stopped sooner.

**Test.** No test shows it. No capture exists, and it was seen only between separate machines.
