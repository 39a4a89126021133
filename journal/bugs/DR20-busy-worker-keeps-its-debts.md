# DR20. A busy worker kept the others waiting for requests that it had long handled

Status: fixed

**Found by** a log of whom each new connection waited for, in a drill with 3,000 dials a second at one address.

**How it showed.** A worker waited 0.4 s for another's session whose request had been answered, and which had since closed. The wait ended only when that other worker had emptied its queue.

**Cause.** A request that came late, or whose terminal has closed, stays owed until `on_records` has been offered its records. The engine asked whether the reader had had them all at the end of each turn, after it had finished a batch, which gives the reader more.
A loop that is busy finishes a batch in every turn, so the answer was always no.

**Fix.** The engine also asks before it finishes the batch.

**Test.** `Records.HoldNoOtherWorkerBackForAsLongAsTheLoopIsBusy`.

**Cost.** None was seen.
