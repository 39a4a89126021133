# A third test of the operator's procedures, the server layer and the fixes X1 to X7

This is an independent test, by a model that had not written the code. It used the unchanged programs of commit 6fc8108, as separate processes in network namespaces.
Each find repeated in every run, two to four times, and its script passes with `CONTROL=1`. Results for 0.3.0 are from one run each. The causes were read in the code, and no cure was built.
The scripts take a built checkout's path, and a built 0.3.0 from `OLD`. The two on `gateway-switch` use a stand-in for `systemctl`, and move the script's folder of links.

## Wrong answers and lost steps

**V20. A restore goes undetected in three ways.** A row that had been taken and paid fell due from a restored backup, and `stale()` was false. Release 0.3.0 has all three (`restore_undetected.py`).
- A backup of a 0.3.0 store is first served with `plain`. Since X2's fix, `is_behind` ignores what the store had reached before that, unless this release has set a mark.
- A backup is first started for another service. It sees no marks there and draws a new base, and its sequence number catches up.
- The real store serves with `plain` after the backup is made. That moves no mark. This may have no cure, but it is not among the known issues.

**V33. X7 can still pay twice.** The hung owner wakes for a moment, greets the new daemon while that is paused, and hangs again. Its successor got the request as new, and both confirmed.
The daemon counts an owner as having the new file once the welcome is sent. The fenced owner's `confirm()` succeeds in X7's own case too, although the changelog says that it cannot (`fenced_owner_mid_rejoin.py`).

**V34. A restart takes back the time that a stall gave a timer.** A timer of 8 s was set, with a question, while the disk was full for 10 s. After a clean restart it ran 1.3 s after the question had left.
`timer_is_durable` moves only the deadline in memory, and a due row fares the same. On 0.3.0 the terminal had 0.3 s (`stall_then_restart_cuts_timer.py`).

**V29. X1 returns at a second mistaken start.** The order is old copy, real store, old copy, real store, with the inherited steps still out in between. None of five acknowledged messages got a step, and all
were kept as undelivered rows. The real store's own claim has taken the version out of the records, so `inherits` refuses it. Release 0.3.0 gives the five steps (`second_mistake.py`).

**V30. X2 returns after a failed upgrade.** After V3's story, a trial with `plain` and a return to 0.3.0, the upgrade called the only live store an old copy. An acknowledged message got no step.
The condition that X2 added is wrong in both directions, as V20 shows. Noting where the plain openings ended should mend both (`plain_trial_after_failed_upgrade.py`).

## Lost or hung sessions

**V23. Terminals that are switched off make a hand-over crawl.** With 250 of 5,000 terminals on the host's link off, a standby's due row was 8 s late. After a restart it was 1.4 s late.
With 750 of 15,000 off and a hold time of 20 s, 1,800 and 2,343 reachable terminals were reset. With 9,000 of 18,000 off, one run took 57 s of the default 60. A hand-over resumes 16 idle sessions in a step,
a step with an absent peer blocks for 20 ms, and each such peer is tried three times. Rows and the dialling of upstreams wait for the end. Release 0.3.0 does the same (`handover_with_absent_terminals.py`).

**V24. After a fall-back to `plain`, redials are refused.** Of 12,000 terminals, 4,064 were reset for the limit of 20,000 open files, while 7,955 files were open. `Loop::open` counts the kept
sessions, which have no socket and by the code stay for an hour. Release 0.3.0 does the same (`plain_refuses_redials.py`).

**V25. One record that crashes `on_records` loses the store's sessions.** The worker died about 165 times, and all nine other terminals were reset when the hold ended. That callback has no guard against crashes,
and runs before any session is resumed. Release 0.3.0 does the same (`record_crashes_reader.py`).

**V26. A full disk stays full if `on_records` writes a row.** The back end took every record, and 20 s later nobody was served. A kill and a restart ended it. S1's account names this cost, but the manual still says that
delivery frees room. Release 0.3.0 recovers (`full_disk_stays_full.py`).

**V27. With a hold time of 20 s, `gateway-switch` keeps a release that serves nobody.** The sessions expire within its 30 s, and it takes the fall in held sessions for a resume. All 20 were lost,
and the old program was not brought back (`switch_outlasts_the_hold.py`).

**V32. Two unfit successors pass the checks.** A handler stands by for, or takes over from, a program on steps that has a waiting message. It is refused only after the other has gone (`standby_passes_unfit.py`).
A takeover with a backup's directory makes no check, fences the healthy gateway, and reset all 20 terminals (`takeover_on_old_copy.py`). Release 0.3.0 has both.

**V28. Output for unreachable terminals escapes `max_memory`.** With a limit of 8 MiB and 20 terminals off at a restart, a broadcasting worker grew to 217 MiB and reset nobody. Since S13's fix, a held session's
output is not counted. Release 0.3.0 stayed at 23 MiB (`held_output_escapes_max_memory.py`).

## Long waits and misleading results

**V22. A stored timer does not run while its terminal is unreachable after a restart.** A timer of 3 s had not run after 15 s, or after 150 s in one longer run. Without the restart it ran on time.
It is started only once the session has a socket. Release 0.3.0 had not run it after 15 s either (`timer_of_unreachable.py`).

**V21. `gateway-switch` takes a sound release back if one terminal on the host's link is off.** That terminal is live before the hand-over and held after it, so the script's count never falls.
The script of 0.3.0 succeeds (`switch_with_absent_terminal.py`).

**V31. One stray session in a 0.3.0 store bars the upgrade by standby.** It came from a start for another service, and had ended. Only a note that 0.3.0 never writes would excuse it (`upgrade_barred_by_stray.py`).

**V35. A dry run says that an abandoned store "may be gone back to" long after a restore that was meant.** The note is cleared only if the restored copy kept a session (`dry_run_invites_going_back.py`).

## What held

- Five runs put a switch on steps through 277 random procedures under 251,000 payments (`steps_under_procedures.py`). They had kills, stops, standbys, takeovers, changes of key, starts with `plain` or for another service,
  spells on 0.3.0, table losses, deleted version records, killed daemons and lost routes. Each request had one answer, and the upstream got each payment once and a reversal for exactly the declined ones.
- Four runs put a handler with records and timers through 360 such procedures under 237,000 payments, with one to four workers and a back end that came and went (`records_under_procedures.py`).
  No record or `on_close` was lost or took effect twice. Thirty-five records were marked as damaged with their bytes, which the manual allows after a start with `plain` or for another service.
- X1's own case held in 80 rounds in which each start was killed or stopped at a random moment (`going_back_at_random.py`).
- X7's fix held with a resize, a table loss and a second restart of the daemon. It cost no queued connection when no file was lost (`x7_queued.py`).
- Connections that were accepted on a full disk survived a change to fewer workers, even while unreachable (`fewer_workers_unstored.py`).
- X3, X5 and X6 were read. X3's mistake is among the random procedures, but I did not rerun the finders' cases.

## Small things

- Release 0.3.0 keeps the flag of a session that was given up under `plain`. It served that session, and the next upgrade reset it. The session had missed a message, so that may be right (`given_up_outlives_rollback.py`).
- A program on steps that opens a store with waiting records logs nothing about them at its start. I saw that once (`steps_strand_records.py`).

## Leads

- With further mistaken starts, the random rounds twice lost the steps of sessions that had ended by themselves, after the real store was killed in its first millisecond. It is not V29, since such sessions survive that order of starts without the early kill. I did not trace it.
- Ended sessions that wait for their closed steps count against the limit on files in the same way as in V24.
- A fenced worker that wakes just after a sync may lower the store's marks, or write into its successor's `deliveries` file.
- I did not try the packages, real systemd, TLS, real disk errors, power cuts or reboots, and I used the command line only along the way.
