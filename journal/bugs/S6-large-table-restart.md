# S6. Opening a store is quadratic in its rows of 512 bytes or more

Status: fixed

**Found by** an independent test of the store and the handler layer, by a model that had not written them.

**How it showed.** With 400,000 such rows a restart took 9 s, and with 1,200,000 it outlasted the hold time.

**Cause.** Each piece was cut out of the middle of a vector. Freeing pieces, and the search for the first room that fits, had the same flaw.

**Fix.** Kept and dropped places are collected and sorted once. Free room is in two trees, and a piece takes the smallest that fits. `RangeSet` stays a vector, since each session has two small ones.

**Test.** `Pieces.AreKeptFreedAndPlacedInTimeThatGrowsWithTheirNumber`. Moves within a vector cannot be counted, so it compares processor time at two sizes.

**Cost.** The file `pieces` may shrink later than it did when pieces took the first room.
