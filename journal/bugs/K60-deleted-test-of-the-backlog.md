# K60. The test that bounded a paced recovery's drops was deleted

Status: open

**Found by** a reading of the project's journal, documents and tests, by a model that had not written them.

**How it showed.** `test_first_replies_are_not_lost_behind_the_backlog` failed with 784 retransmissions, and its bounds then moved to a model that does not run the filter.

**The test is back** in `tests/drill/test_paced_recovery.py`, with its scenario and its bounds, and the required resume time as well. It takes the place of the case that only asserted survival, and a lost session still fails it outright.

**Holdfast does not always meet the bounds,** so missing one is an expected failure. About 1,000 sessions wait, which allows as many drops and half as many retransmissions.

| Load on 32 cores | Runs | Within the old bounds | Also within 1.09 s | Drops | Retransmissions |
|---|---|---|---|---|---|
| 36 to 45, one run at a time | 8 | 8 | 8 | 49 to 1,007 | 41 to 328 |
| 42 to 55, three at a time | 12 | 5 | 4 | 11 to 2,795 | 28 to over 643 |

**Cause.** It is not known how much of that is the pacer's, and how much comes from stalls of the drill's own link, which is a process on the same busy machine.

**Test.** The bounds that carry `may_miss("K60")` in `tests/drill/test_paced_recovery.py` are expected failures.
