# S19. The back end's return stalls every session

Status: fixed

**Found by** an independent test of the store and the handler layer, by a model that had not written them.

**How it showed.** With 455 small records files and syncs of 10 ms, replies stopped for 9.5 s.

**Cause.** The writer renamed, erased and synced every spent file, each with two syncs, ahead of the next batch.

**Fix.** Files are renamed together under one sync of the directory, and two are erased between batches. A full disk and a clean stop still take all at once.

**Test.** `Work.ABatchWaitsForTheErasureOfFewSpentFiles`, which counts the syncs ahead of a batch.

**Cost.** Hundreds of files that are released at once on a busy, slow disk take longer to erase.
