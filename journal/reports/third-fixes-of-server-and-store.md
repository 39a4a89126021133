# A test of the fixes to the store, the server layer and the operator's procedures

This is an independent test, by a model that had not written the code. It read the changes since commit 6fc8108 and looked for ordinary use that they had broken.
It used the unchanged programs, as separate processes in network namespaces. Each find repeated in every run, two or three times, and its script passes with `CONTROL=1`.
The causes were read in the code, and no cure was built. The scripts take a built checkout's path, a built 0.3.0 from `OLD` and a built 6fc8108 from `PREV`.
A reboot here is a stopped daemon and a deleted file of version records. A move is a copy followed by a deletion, as between two disks.

## Lost data

**X21. After a move, the only store there is counts as an old copy.** Since K2's fix, a store with new birth times and no mark is stale. The manual expects that only on another host, or when `state_dir` is lost.
It also happens in four other ways. Commit 6fc8108 passes the first three, and was not tried on the fourth.
- A gateway with 128 workers is stopped, moved and started. The marks have only 248 places, so 7 and 12 stores had none, and 27 and 24 of 300 sessions got no `on_close`. With 96 workers nothing was lost (`many_workers_move.py`).
- This release is tried and rolled back to 0.3.0, the store is moved, and the host reboots. At the next upgrade an acknowledged message got no step, and a due row came as stale. The mark of 0.3.0, which vouches for that store, is not consulted (`moved_store_called_a_copy.py`).
- This library runs under the daemon of 0.3.0, which saves no marks, and the store is moved at a reboot. The result is the same (that script, with `HOW=daemon`).
- The last protected start before the move was for another service. For this I saw only the verdict in the log, four times (`never_stale_at_random.py`).

**X22. A store that was away for a hold time gives no `on_close` when it is put back.** Since V8's fix, a missing store is made again with its old id. If the gateway is then restarted once, the empty stand-in resumes its own new sessions,
and a hold time later it closes the real store's way back. None of the real store's sessions got `on_close`, although no other copy ever had them. Its waiting records were reported as damaged, and then delivered as well.
Commit 6fc8108 gives every callback (`mislaid_store_loses_input.py`).

## Hung and lost sessions

**X20. A passing failure in `on_open` hangs the terminals.** A sound handler's database was away for 2 s after a restart, so `on_open` threw for 20 terminals. After 100 s none had a greeting or a reset, and by the code that lasts an hour.
Since K40's fix such a session waits for a rollback, and `on_open` is never tried again. It is not read either, so it keeps its descriptor after its peer has closed. With a limit of 256 files, 300 refused connections locked every good terminal out.
Commit 6fc8108 and release 0.3.0 reset the terminals, and served their redials within 3 s (`on_open_outage_hangs.py`).

**X24. `gateway-switch` keeps a bad release if the daemon is that of 0.3.0.** Since V21's fix it counts a field that this daemon does not print. The script is a copy that outlives a rollback of Holdfast.
It exited with 1 and no message, left the bad release enabled, and all 20 terminals were reset. The script of 6fc8108 brings the old program back. A stand-in played `systemctl` (`switch_with_older_daemon.py`).

**X23. V32 remains if the mistaken takeover has more workers.** A takeover on a backup of two stores, with three workers, was not refused, because its new third store served. The other two workers kept trying,
took the sessions at the real gateway's next restart, and reset all 20 terminals (`takeover_on_old_copy_lingers.py`).

## What held

- Three runs put a handler with records and timers through 144 random procedures under 90,000 payments (`records_under_procedures.py`). They drew from restarts, standbys, takeovers, moves, spells on 0.3.0 and on 6fc8108,
  starts with `plain` or for another service, and one to four workers. No answer, record or `on_close` was lost or repeated. Twenty-one records were marked as damaged with their bytes, which the manual allows after such starts.
- In 544 random starts of three releases on directories that were never moved or restored, this release never called a store old. They mixed `plain`, another service, other listening addresses and early kills.
  In 876 more with moves, the only wrong verdicts were those of X21.
- A mislaid store kept all its sessions through a second start, and through a hand-over to a standby, when it was put back within seconds (`mislaid_store_second_start.py`).

## Leads

- V22, V24, V25, V26, V28, V29, V34, H6 and X8 were only read. V23, V33, V35, Q28 and U36 got no case of their own either, and nor did K10's row for damage.
- V26 lowers the backlog's limit to 1 MiB on a file system that reports no available blocks, such as one on which only root's reserve is left.
- A store that is moved out of a directory to be served elsewhere is made again with the same id, so the two would then compete.
- `gateway-switch` counts no sessions while the daemon is down, and would take that for a resume.
- My random runs never came to delete an emptied store and then add workers again.
- I did not try the packages, real systemd, TLS, real reboots or disk errors.
