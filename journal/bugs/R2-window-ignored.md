# R2. After two table losses, Linux terminals ignore the reopened window

Status: fixed

**Found by** an independent test of the whole system under load, by a model that had not written it.

**How it showed.** The gateway was killed twice, the second time in its paced recovery, and the table was lost in each outage. Of 2,400 terminals without timestamps, 193 waited up to 138 s.

**Cause and fix.** The second table had used SEQs past the output with no commit to report them, and the third reopened from below. A session's second table loss now counts as a reason to start in the new
band. [W3](W3-reopening-below-wl1.md) has the account.

**Test.** `LostWl1.SoIsAnyPeerAtItsSecondTableLoss`.
