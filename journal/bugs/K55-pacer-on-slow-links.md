# K55. The pacer fails on slow links

Status: open

**Found by** the developers, when they [measured the pacer](../paced-recovery.md).

**How it shows.** A recovery over a link of 400 packets a second took 15 and 18 s, where the link allows 1.2
s.

**Cause.** The pacer starts at 2,000 packets a second, and has one rate for all peers, so it does not follow
one branch's slow link. After a table loss the rate may not rise. The slow runs themselves were not traced.

**To try.** Capture such a run, and try a lower start.

**Test.** No test shows it. It was measured only as the time of a whole drill, and there is no traced cause to
assert on.
