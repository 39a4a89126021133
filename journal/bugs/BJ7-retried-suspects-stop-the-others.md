# BJ7. After two crashes, steps that are being rolled back stop all other terminals

Status: fixed

**Found by** an independent test of the order of input and of blame, by a model that had not written them.

**How it shows.** A database is away, so five terminals' steps each block for 2 s and are rolled back, again and again. Another thread crashes the process twice. From then on each request of a sixth terminal, which needs no database, takes 9 s, although 15 of 16 threads are idle. Under 0.5.0, or after one crash, it takes 0.01 s.
By the code, the wait grows with the number of such steps, and lasts until the database is back.

**Cause.** The fix of EN12 isolates every try of a suspect that was out at a second death (`has_relapsed`), however often it has come back since, and even if it was among others at that death. Each such try stops all other steps, and the five take turns without a gap.

**Script.** `retried_suspects_stop_the_others.py`.

**Fix.** After a second death, a suspect that keeps coming back is alone for only 0.25 s in all, beyond its first try. That doubles with each further death. Quick roll-backs, as in EN12, use almost none of it, and a slow deadly step is still found after a few more deaths.

**Test.** `BlameTest.ASuspectWhoseTriesAreSlowStopsTheOthersLongerOnlyAfterMoreDeaths`. This script and EN12's then held.

**Cost.** A deadly step that is first rolled back for 2 s in each life takes about four more crashes.
