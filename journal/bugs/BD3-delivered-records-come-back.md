# BD3. A returning mirror has its delivered records copied back into the sound copy, which can fill and fail

Status: fixed

Found by an independent test of the store, by a model that had not written it, at a22c3640.

- **Kind:** other broken promise; erased card data also returns to the disk. It is a regression: 5c613f5 does not have it. It takes only a failing disk and an absent back end.
- **Promise:** P-store-2, P-sec-6, and "mend or replace the disk and restart the gateway, which makes the copy again".
- **Trigger:** the mirror's disk dies with a backlog of 100 MB. The back end takes all but the last of those records, and they are erased. The disk returns, and the gateway restarts with 60 MiB free under the directory.
- **Seen:** the directory's files of records grow from 1 to 60 MiB. The sound copy then fails with ENOSPC, and the gateway serves only from the disk that had died. Ten seconds later the 60 MiB are still there, and the disk is full.
- **Control:** the mirror's disk returns empty (`CONTROL=1`).
- **Cause, by reading:** `add_records_files` takes every file of the twin up to `shared_end`, also those with `end <= records.released`, and `level_records_files` copies them into the chosen copy. Skipping released runs there should cure it.
- **Script:** `delivered_records_come_back.py`.

The script held in one run at cd22be37, after the fix 10d6b3d9.

**Fix.** A repair leaves out the twin's files whose records have been released.

**Test.** `Return.ReleasedRecordsDoNotComeBackFromACopyThatIsFarBehind`, which was not seen to fail. The script was.
