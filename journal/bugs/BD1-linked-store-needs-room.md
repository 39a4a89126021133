# BD1. A store with a backup of hard links cannot start unless its disk has room for a copy of its files

Status: fixed

Found by an independent test of the store, by a model that had not written it, at a22c3640.

- **Kind:** lost sessions. It is a regression: 5c613f5 does not have it.
- **Promise:** promise 3, and P-store-5, under which a full disk only stalls.
- **Trigger:** `cp -al` of a store with 30 MB of rows, 20 MiB free on its disk, and a kill of the gateway.
- **Seen:** three starts in a row exit with "write a file: No space left on device", and the session is not served. The abandoned draft takes the disk's last 20 MiB, and stays.
- **Control:** no links (`CONTROL=1`).
- **Cause, by reading:** `separate_linked_files` must copy the logs and `pieces` before the store may serve, and its ENOSPC fails each copy in turn. Serving from the linked file with a notice, and removing the draft, would cure it.
- **Script:** `linked_store_on_full_disk.py`.

The script held in one run at cd22be37, after the fix 10d6b3d9.

**Fix.** The store opens all the same. Links to a backup are no longer replaced at all, and those to its twin are replaced when there is room.

**Test.** `Copying.AStoreWithNoRoomToReplaceItsLinksStillOpens`, which was not seen to fail. The script was.
