# A fourth test of the operator's tools

This is an independent test, by a model that had not written the code. It used the unchanged programs of commit 82d184c, as separate processes in network namespaces, and
its packages under a real systemd in a guest on Linux 6.12. The causes were read in the code, and no cure was built. The scripts take a built checkout's path, and
`CONTROL=1` leaves the trigger out. Those named `switch_*` use a stand-in for `systemctl`, and move the script's folder of links. Results for earlier releases are from one run each.

## Lost sessions

**V80. A takeover on a backup says that it is refused, but has taken the quiet stores.** Each worker judges only its own store. One that has not changed since the backup is current, so
its worker fences the real one and answers terminals for the 2 s in which the others wait to be refused. X23's fix then ends the takeover. The real worker returns, is called an old copy, and
resets every session that spoke meanwhile. That was 8 to 12 of 20, in three of three runs. Release 0.3.0 and 6fc8108 refuse nothing, and lose about as many (`refused_takeover_takes_a_store.py`).

**V83. X23 still shows without `--take-over`.** A backup that is started beside the real gateway with one more worker serves with that worker, and keeps trying the other stores. At the real gateway's
next restart it reset all 20 terminals. That happened with a plain start and with `--standby`, and on 0.3.0. The fix ends the supervisor only for a worker that takes over (`start_on_old_copy_lingers.py`).

**V81. After an interrupted `gateway-switch`, `--back` fails or starts the wrong release.** The script notes the previous program only after a silent wait of up to 30 s, in which the new one is already
enabled. After Ctrl-C or a hang-up in that wait, `--back` said that there was no such program, and all 20 terminals were reset. With an earlier upgrade on the host, it enabled the release before the last,
and exited with 0. The script of 0.3.0 notes it first (`switch_interrupted.py`, three of three runs).

**V82. `gateway-switch` reports success for a release that answers nobody, in two ways.**
- If `on_resume` or `on_input` throws for every session, the sessions are set aside, and the daemon counts them as live. The command exited with 0, and 200 terminals had no answer in the next 15 s. A
  manual `--back` saved them all. The manual says that such sessions are held (`switch_keeps_throwing_release.py`, five of five runs).
- In the manual's move from `gateway.service`, the check sees the old unit serving. It passed a program whose `on_start` throws, and all 40 terminals were reset after the old unit was stopped
  (`switch_in_an_outage.py` with `HOW=move`, two of two runs).

**V84. A kill while a version record is being made resets that new session.** `RecordMap::make` takes the slot by its id, and writes the state last. The successor is offered the session, but can neither
find nor make its record, and resets it as `no_record`. In three cases I read the slot afterwards, and it had the id and an empty state. Two of those slots spanned a page boundary. It took about 200 kills of an
accepting worker for each loss, and showed in three of five runs, on a disk and on a tmpfs. In 478 kills just before the burst, none was lost. Release 0.3.0 has it too (`kill_while_making_a_record.py`).

**V85. After the daemon's upgrade from 0.3.0, a takeover resets the connections that were being accepted.** The fix of V33 does not know which file of records such a gateway began with, and assumes that it was another.
Its account names that cost, but the changelog and the known issues do not. In two runs of eight takeovers, 156 and 113 of 1,600 new connections were reset. Commit 6fc8108 lost none (`takeover_after_an_upgrade.py`).

## Misleading results

Both were seen in two of two guests (`guest_configuration.py`), and were not tried on 0.3.0.

**V86. `systemctl reload holdfast` fails if `socket` is not the default.** The unit's reload command looks for the default socket. The move of the socket itself, done as the manual says, lost no session.

**V87. `holdfast check` passes a file that the packaged daemon cannot read.** With the file owned by an ordinary user and mode 0600, `check` gave no warning, and the unit then failed to start.

## The earlier fixes

I ran each of these once. All but X8 used the finder's own script.

| Fix | Result |
|---|---|
| V23 | It holds. With 150 of 3,000 terminals off, a due row was 0.7 s late. I did not run the case of 15,000. |
| V24 | It holds. None of 12,000 redials was reset. |
| V28 | It holds. The worker stayed at 23 MiB. |
| V29 | It holds. All five messages got their steps. |
| V33 | It holds, in that the successor does not confirm the request. The fenced owner's `confirm()` still returns a version. See V85 for the cost. |
| X8 | It holds. A worker that something else kills during the stop still gives exit status 0, and nothing was lost (`hung_stop.py`). |
| X22 | It holds. All 40 sessions got `on_close`. |
| X23 | Its own case holds. See V80 and V83. |
| X24 | It holds. |
| X42 | It holds. |

## What held

- In a guest, 30 to 66 busy terminals lost nothing through this sequence (`guest_procedures.py`). It began with the packages of 0.3.0, ran the new `check`, and upgraded the packages and then the gateway. It gave
  the store its first key as a systemd credential, ran the four rehearsals and a resize, moved to a pair and switched. It then rolled back packages and gateway, upgraded again, and ran `--back`. A purge was refused while sessions
  lived, and succeeded after `holdfast reset`. I used `dpkg`, and not `apt-get`.
- The reference gateway went through 87 random procedures under uploads, downloads and short sessions on IPv4 and IPv6, half of them with TLS (`gateway_procedures.py`). Daemons and gateways were drawn from 0.3.0, 6fc8108
  and this commit. There were two standbys at once, takeovers, resizes, new certificates, and changes of key with the old key dropped after a dry run. No established session was lost. Nineteen TLS openings were reset,
  which the manual allows for a handshake that meets a crash.
- A handler with records and timers made 150,000 payments in three such runs (`mixed_releases.py`). Each run ended at a reset for `no_record`. One fits V85. One was a single new connection at a restart of 6fc8108, which led me to V84, but which I did not
  trace. In the third I had deleted the records under the daemon of 0.3.0, and all sessions were reset. The first two runs lost and repeated no record, and in the third I read only the first faults.
- In 24 restores of backups that `tar` made of busy stores of all three releases, every busy terminal was reset promptly, and every idle one went on (`hot_restores.py`).
- The first rollout held: `canary`, `reset --state unprotected --rate`, the `ss --kill` command beside a plain server, `drain`, and `detach` under a running gateway.
- `gateway-switch` moved to a sound release with the gateway stopped, with the daemon restarting, and with terminals dialling all the time. `--back` rescued a pair that had begun to crash.
- No odd argument widened a reset, and none of 19 saved forms of the configuration, or four of a key, cost a session (`command_line.py`).

## Small things

- The manual's `--dry-run` after a change of key is refused for root, and by the manual's recipe only root can read the key. It worked as the gateway's user with the running unit's copy under `/run/credentials`.
- After a syntax error, `check` adds a false finding that the file would strand every session, and suggests `holdfast reset`.
- `check` passes a list of `interfaces` that leaves out the one in use, although `reload` refuses it.
- `hold --seconds 010` holds for 8 s.
- If 0.3.0 is killed just after it was given its first key, the upgrade needs `--encrypt-clear-store`, and says so.

## Leads

- `--take-over` on the real store, while an old copy is serving by mistake, should be refused as an old copy. I only read this.
- A switch that is interrupted before the hand-over should leave the new release standing by, so that it gets a store at the next crash.
- Not tried: reboots, the upgrade from 0.2.0, Java, upstreams across releases, the changelog's steps for programs, and its steps on firewalls, shared ports, stricter certificates and the drill.
