# BD2. A kill in the first start after a reboot gets the true store refused, if it has a backup of hard links

Status: open

Found by an independent test of the store, by a model that had not written it, at a22c3640.

- **Kind:** a sound store is refused. It is a regression: 5c613f5 does not have it.
- **Promise:** P-store-7 refuses only old or copied stores, and P-store-11 delivers durable records.
- **Trigger:** `cp -al` of the store, a reboot, and a kill of the first start at its first write to a log.
- **Seen:** the next start is refused with "its files are not those that served last". None of 20 answered payments is delivered. The refusal offers only another store or `accept-loss`.
- **Control:** the same reboot and kill with no links (`CONTROL=1`).
- **Cause, by reading:** `separate_linked_files` replaces the logs of both copies, and so their birth times, before a batch has saved the new ones. Parting the files only when this boot's marks vouch for the store would narrow it, and saving the drafts' birth times first would cure it.
- **Script:** `linked_store_refused_after_kill.py`.

It was still broken in one run at cd22be37.
