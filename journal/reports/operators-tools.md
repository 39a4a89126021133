# The operator's tools and procedures (commit 7e9811e)

Each script runs from the root of a built checkout, in namespaces of its own. Every control exited 0. Causes were read, and no cure was
built. The finds are numbered as they were reported, and listed with the worst first.

## F11. A store that is copied over another's files erases its own waiting records
A store has 50 answered records that the back end has not taken. The gateway is run on a backup for 200 payments, and stopped. The
operator puts the real store back with `cp -a`, which leaves the backup's files of records in the directory. None of the 50 records was
delivered or marked `damaged`, their file was erased, and the log said nothing (3 of 3). If the gateway had run on an empty directory
instead, as on a new disk, the 50 were erased too, and 200 empty records came as damaged (`HOW=new`, 3 of 3). One empty file whose name
begins with `spent-` makes an encrypted store drop all 50 silently (`HOW=name`, 3 of 3).
- **Promise:** each durable record reaches `on_records`, and a lost one is handed over as damaged. With a key, records are authenticated.
- **Cause:** `read_store` trusts the names of `records-` and `spent-` files. Of overlapping files, the constructor of `RecordQueue` keeps
  the longest and discards the others, without comparing store ids or openings.
- **Cure:** discard a file only if its records have the same openings as those kept. Refuse a file that belongs to another store, or
  that reaches past the log's count of records. Authenticate the cursor. Tell operators to restore into an empty directory.
- `restore_over_another_store.py`

## F1. An authority that is commented out is still trusted
The file of authorities has a withdrawn certificate with `# ` before each line. A terminal with a certificate of that authority was
served (3 of 3), although `openssl verify` refuses it with the same file. Two other mistakes also pass silently. With
`--tls-client-ca ""`, as an unset variable gives, a terminal with no certificate was served (`HOW=empty`, 3 of 3). A chain that is cut
short inside its second certificate passes the start, and every handshake then fails (`HOW=cut`, 3 of 3).
- **Promise:** a server with authorities requires a certificate that one of them has signed. Files that cannot work are refused.
- **Cause:** `S2nSettings::trust` and `present` give the text to s2n-tls, whose PEM reader finds a boundary anywhere in a line and skips
  characters that are not base64. The gateway takes an empty path for an absent option.
- **Cure:** read the files with libcrypto's PEM reader, and pass on what it found. Refuse an empty argument. That should also accept
  the usual forms that are now refused as "invalid PEM encountered" or "stuffer is out of data": a certificate and key in one file, a
  comment after the last authority, and a comment with two dashes.
- `authority_commented_out.py`

## F2. A successor that cannot resume the sessions passes its checks
A `serve()` program with 1,200 terminals is upgraded by a standby that was started with a shell's usual soft limit of 1,024 files. It logs
`standing by`, the operator stops the old gateway, and 240 sessions are reset at the hold time (3 of 3). The same happens with
`take_over`, which the manual has operators start for a frozen gateway (3 of 3). With the port of the user's other service, or with
`plain`, all 1,200 are reset (3 of 3 each). Each time, a dry run with the same options had counted the loss exactly.
- **Promise:** a standby "checks that it could serve", and if its checks fail it exits and nothing changes.
- **Cause:** `rehearse_start` judges no stored session. The library does not raise the soft limit; the reference gateway does that itself.
- **Cure:** before `standing by` or a fence, compare the store's sessions with `most_sockets()`, and fail on foreign tickets.
- `standby_cannot_resume.py`

## F3. Moving the socket to a tmpfs, as `check` advises, loses sessions
The operator stops the daemon, moves its files with `mv` as the configuration page says, and starts it on the new path. The gateway serves
on, and `status` shows new sessions as live. When the gateway is restarted with the new path, all ten sessions opened since the move are
reset as `no_record` (4 of 4). A move within one file system loses none. Meanwhile the gateway logs nothing, and
`holdfast_owners{role="active"}` stays 1. So `HoldfastNoOwner` cannot fire, although its text names a gateway that cannot reach the daemon.
- **Promise:** a gateway that returns within 20 s costs only a stall, and no session is silently unprotected.
- **Cause:** between file systems `mv` copies the version records, which the operations page forbids. The gateway goes on writing to the
  unlinked file, and never rejoins because it has the old path.
- **Cure:** have the page stop the gateway first. Let the daemon refuse a file of records other than the one that a live owner has.
- `socket_moved.py`

## F4. After the documented change of `mark`, the running gateway resets every new terminal
The operator runs `holdfast detach`, changes `mark`, and starts the daemon. The gateway had carried on unprotected, as promised. Now all 20
new terminals were reset or refused, up to 7 s later (3 of 3). Its owners show as active, `check` passes, no drop or reset is counted,
and the gateway logs nothing.
- **Promise:** after a detach a running gateway carries on, and a fault in the host's set-up is named.
- **Cause:** the library rejoins the new daemon, but keeps its listener, which has the old mark. Which step sends the RST was not traced.
- **Cure:** make the listeners anew when a welcome brings another mark, or fence the owner so that its worker restarts.
- `mark_changed_after_detach.py`

## F5. `check` passes a file with which the daemon will not start
With sessions open, the file gets another service name, port or mark, or too small a `max_sessions`. `holdfast check` exits 0. The daemon
is restarted, as installing the package does, and refuses to start. After the gateway's next restart all 20 terminals still waited at
22 s (3 of 3 for each change). The advice in the messages cannot be followed: `holdfast reset` needs a daemon, and `holdfast detach` fails
with the same message, which for a mark is "run `holdfast detach` first". `check` still exits 0. A refused reload leaves such a file in
place too, until the daemon's next crash.
- **Promise:** `check` tests the configuration, and the upgrade's procedure relies on it. Upgrading the daemon costs only a stall.
- **Cause:** `check_host` never compares the file with the attached filter. `detach_alone` applies the file before it detaches.
- **Cure:** run the tests of `Datapath::prepare` in `check`. Detach with the filter's own settings. Let a daemon start on the last
  configuration that was in force, and say so.
- `check_passes_refused_file.py`

## F6. A left-over store closes its upstream with requests unanswered
The gateway goes from two workers to one. Forty terminals hand in a payment each and leave, and the upstream answers after 8 s. Only 18 to
23 answers reached the handler (3 of 3). With an upstream that goes on sending after a FIN, 20 to 25 did (`HOW=half-close`, 3 of 3).
The handler has no due rows, which would have kept the store.
- **Promise:** the number of workers may change, and a left-over store is served until its sessions are gone.
- **Cause:** `Retirement::step` calls `close()` on the upstreams 5 s after the last terminal, which also discards their later input.
- **Cure:** use `end_output()` and read until the upstream's FIN, and count the grace from the upstream's last traffic.
- `left_over_store_drops_answers.py`

## F7. One row whose `on_due` crashes keeps every later row from falling due
The worker died about once a second, 18 or 19 times in 20 s, and none of 20 later, sound rows fell due (3 of 3). Ordinary requests are
still answered between the deaths, and nothing is reset. So time-outs and reversals stop, with no reset to raise an alert.
- **Promise:** a delayed row falls due, and a callback that keeps crashing costs only its own work.
- **Cause:** `call_handler` in `due_rows.cpp` has no crash guard, and the bad row is always the earliest.
- **Cure:** note the row in the crash notes, and put it off after three deaths, as steps do.
- `due_row_crashes_for_ever.py`

## F8. A start with `plain` that is rolled back uses up the due rows of the kept sessions
Five terminals wait for a time-out that a row gives. The gateway runs for 5 s with `plain`, and is rolled back. The rows fell due
meanwhile, and `find()` gave null. The sessions then resumed, and were neither told nor reset (3 of 3). A start on another service's port
does the same (`HOW=port`, 3 of 3). Sessions' own timers do wait.
- **Promise:** such sessions are kept so that a rollback resumes them, and `find()` knows every stored session.
- **Cause:** `Link::usable` is false for a session that was not admitted, but the table's clock starts regardless.
- **Cure:** hold back the rows that were loaded until no stored session is unjudged, or for the hold time.
- `due_row_misses_kept_session.py`

## F12. A takeover from a frozen gateway does not resume link-local sessions
After `--take-over`, five IPv4 terminals were served. Five on a link-local address still waited at 22 s, with "try again" in the log
(4 of 4). They resumed once the frozen process was killed, so they should be lost if that comes late or the process cannot die.
- **Promise:** `take_over` fences the other process and serves its sessions.
- **Cause:** `request_for` in `sockets.cpp` leaves `idiag_if` zero, so `Sockets::find` misses a socket that is bound to an interface, and
  `OwnerService::evict` does not destroy it. By reading, `detach --reset` misses such sockets too.
- **Cure:** pass the interface's index. `take_over_link_local.py`

## F10. `reset --state unprotected` skips sockets that are bound to an interface
The old gateway of a first rollout listens with `SO_BINDTODEVICE`, or has link-local terminals. The dry run counts five. The command
prints "sessions reset: 0", exits 0, and all five stay open (3 of 3 each).
- **Promise:** `reset` resets the chosen sessions. **Cause and cure:** as in F12. `reset_misses_unprotected.py`

## F9. A session that is reset for crashing the process gets `on_close` without `on_resume`
This was seen in 3 of 3 runs. A handler that rebuilds its objects in `on_resume` is asked to close a session that it does not know.
- **Promise:** `on_resume` comes before any other callback for a stored session.
- **Cause:** `Link::announce` skips a poisonous session, but `on_close` is skipped only after one more death.
- **Cure:** call both, and skip both after that further death. `poison_closed_without_resume.py`

## Small things, seen once or twice
- `holdfast_resets_total` and `holdfast_recoveries_total` return to zero when the daemon restarts. The filter's counters do not.
- A reload to a `metrics` address that is taken exits 0, and leaves no metrics at either address. Only the daemon's log says so.
- A bad `--peer` or `--id`, `reset` with no selector and `drop-state` without `--yes` exit 1, where the page promises 2.
- `hold --seconds 0600` holds for 384 s. `--rate nan` prints a JSON library's error. The gateway accepts `--max-memory -1`.
- A deadline from `hold` outlives a successful resume: the next outage had 4,998 s, with `hold_seconds = 5`.
- Raising `hold_seconds` in an outage does not move the deadlines, although `status` shows the new value.
- `--standby` with a mistyped directory serves at once from new stores, beside the real gateway. Stopping that one then loses every session.
- A paused reader of `sessions --json` keeps the replaced tables after a resize: the daemon had 46 maps open instead of 23.
- Certificates on brainpoolP256r1 or secp256k1, or expired, pass the start and fail every handshake.

## Tried, and held
- 29 saved forms each of the configuration and of a scenario. No misreading was seen, and each refusal gave its line.
- 57 forms of certificates, keys and authorities. CRLF, byte-order marks, PKCS #12 attributes, text dumps, EC parameters and missing final
  newlines work. A wrong key or a reversed chain is refused.
- Adding or changing a key together with fewer workers, by restart, standby and takeover, with 80 large states and rows. After a change, a
  kill as soon as the dry run passed lost nothing. After adding a key, no clear text was left at 10 s.
- Upgrades between `0.0.0.0`, `[::]` and another address. A standby with a read-only store exits.
- 600 dry runs beside a gateway. Dry runs and a refused standby on an old copy did not harm the real store.
- `hold` across a resize, a daemon restart and a dry run. `reset --rate` across a table loss, for 2,500 sessions. `watch` across 24
  restarts of the daemon. Stopping the daemon with a blocked reader. A full history of resets did not delay a resume.
- An old gateway beside the new one, through outages and table losses. A detach and a new daemon with the same mark.

## Leads
- After 20 minutes without a back end there were 599 files of records, and its return stalled a terminal for 0.47 s. That was one run,
  whose worst earlier wait was 0.59 s, so it proves nothing. If the stall grows with the files, a day's outage would cost over 30 s.
  `many_records_files.py` measures it.
- The lease is a POSIX lock, so a gateway that reads its own store's files, as for a backup, should lose it to a standby. Read only.
- `HoldfastSessionsLost` uses `increase()`, so it should miss a reboot of over five minutes whose resets precede the first scrape. Read only.
- Not tried: anything in a guest (`prerm` without systemd, `systemctl reload` with another socket, an interrupted `gateway-switch`), the
  upgrade from 0.2.0, a stalled disk under `state_dir`, thin volumes, and mass resets of tens of thousands of sessions.
