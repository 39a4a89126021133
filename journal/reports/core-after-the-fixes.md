# The core under load, and the fixes M1 to M8

An independent test of the filter, the daemon, the protocol and the reference gateway, on Linux 7.3. Every find was seen again at 4169eff, and each was compared with release 0.3.0.
The machine was busy, so no find rests on a short delay. Under load there was no wrong byte, early ACK or doubled payment. The finds are in order of weight.

## Q7, Q6 and Q9. A fenced owner's `confirm()` succeeds, and a payment is made twice

All three use an application on bare sessions that follows the manual: it saves, confirms, and only then pays and answers. It hangs with a request in hand. A successor takes over,
handles that request and pays. The first process then wakes, saves, confirms and pays again. Only its later commit fails, so the terminal gets one reply.

**Promise.** A fenced owner, even if frozen and woken, cannot confirm. `version_record.hpp` says that after a successful confirmation the application may "tell anyone else".

| | What happens while the first process hangs | Paid twice | Cause |
|---|---|---|---|
| Q7 | A reload changes the service's `user` | 3 of 3 runs | `Records::hand_over`, from the fix of G6, copies the file and leaves the old records valid. |
| Q6 | The file of version records is deleted | 4 of 4 runs | `Records::rescue`, from the fix of M6, does the same. |
| Q9 | The file is overwritten, and the request is the session's first | 3 of 3 runs | The successor is offered the session as new. By the fix of O13, `HeldRecord::swap` succeeds for an orphaned record. |

Only the successor's compare-and-swap on the same cell stops a predecessor from confirming, and in each case the two no longer share that cell. With 0.3.0, and without the trigger,
`confirm()` failed and the payment was made once. The server layer, whose store has a lease of its own, paid nothing twice in 15 takeovers under load with Q6's trigger. I did not try Streams.

**Cure to try.** For Q6 and Q7, take each record out of the old file by compare-and-swap, as `move_in` does, and copy what was taken. The old header must stay whole, or Q9 follows.
For Q9, let a confirmation into the private copy succeed only after a call has shown that the owner is still active.

**Scripts.** `fenced_owner_confirms.py` (with `HOW=user` for Q7) and `fenced_owner_confirms_into_copy.py`.

## Q3. If the daemon dies at one moment of a resize, all the filter's own segments are lost

**Trigger.** The daemon is killed or frozen in a resize, after it has put the new programs on the loopback device's ingress hook and before it has put them on its egress hook.
An upgrade and `drop-state` have the same moment. The random load met this trouble twice by chance, and the script hits the moment within six tries.

**Seen.** Until a daemon returned, a commit with no reply was not acknowledged. None of five uploads to a running gateway had a reply in 7 s (3 runs). With the gateway away too, 10 of 10 terminals
with three keep-alives timed out (2 runs). A kill a moment later cost nothing. 0.3.0 has the bug too.

**Promise.** If the daemon dies in a resize, the old tables carry on within a second. While a session is held, each retransmission and probe is answered.

**Cause.** The state of the hooks was observed, and the rest is by reading. `hf_emit` does not call `take_turn`, so the new, dormant program handles every segment that the old one makes. Its probe is answered by the old
egress program, in the old generation's memory. So it sends directly, looks for the interface in its own empty table, and finds none.

**Cure to try.** Let `fill_order` return `kNext` when it is not its generation's turn, with care for segments that are under way when the turn passes.

**Scripts.** `daemon_dies_in_resize.py`. `stepped_daemon.py` freezes the daemon at every step of such a change.

## Q1. M4 remains on a host that has timestamps turned off

**Trigger.** There is no fault. The gateway's host has had `net.ipv4.tcp_timestamps=0` from the start. Eight stock Linux terminals each upload 1 MB over a link that loses 3%.

**Seen.** In three runs, 3 to 7 of the 8 were unfinished after 25 s, with an RTO of 15 s. They had agreed SACK and no timestamps. 0.3.0, `sack = false` and plain TCP took under 4.5 s, and a host with timestamps under 7 s.

**Promise.** A hang counts as a loss, and SACK is offered only to sessions that have timestamps. The manual forbids turning the option off only while sessions use it, though `holdfast check` objects to it.

**Cause.** `hf_note_syn` looks only at the peer's SYN. **Cure to try:** also strike SACK while the host offers no timestamps, which the sweep already finds out.

**Script.** `host_without_timestamps_stalls.py`.

## Q8. A hung gateway that wakes during a takeover undoes the fix of M6

**Trigger.** The version records are deleted while the gateway hangs. A successor starts with `--take-over`, and the old gateway wakes 40 to 50 ms later.

**Seen.** The load met it once in 15 such takeovers. In three runs of the script, 195, 206 and 400 of 400 sessions were reset as `no_record`. 0.3.0, and the new code with no deletion, lost none in 24 takeovers each.

**Promise.** No RST if the application returns in time. O13's account admits the loss for a gateway that dies at that point, but here none is killed.

**Cause** (by reading). `Owners::join` drops the deleted file at the owner's hello. The woken worker then finds that its store was taken, and exits without having moved its records.

**Cure to try.** Keep the deleted file until that owner has gone, and then copy the records that are still valid in it and missing from the new one.

**Script.** `woken_owner_loses_records.py`.

## Q2. A table loss also undoes the fix of M6

**Trigger.** The version records are deleted while the gateway hangs, and the table is dropped. The gateway is then killed, and started again a second later.

**Seen.** 200 of 200 terminals were reset in three runs, and `holdfast resets` listed none. 0.3.0 resumed all, and so did the new code with no deletion.

**Promise.** After a table loss, a replacement resumes every session that has a version. The daemon still had all these records open.

**Cause.** `refill_table` reads only the new file. **Cure to try:** also refill from the deleted files that are kept.

**Script.** `deleted_records.py`. A restart of the daemon in place of the table loss also costs every session, as it did in 0.3.0.

## Q4. A stalled disk under `state_dir` stops the daemon's main thread

**Trigger.** Writes to `state_dir` block, while the store's disk works. The script makes `pwrite` block with a preloaded library, and then detaches the filter from one hook.

**Seen.** In three runs the hook was not restored, and none of five terminals had a reply. The watchdog was not fed for the whole stall, 39 s in the longest run. The packaged unit allows 30 s, but I did not run systemd. 0.3.0 served all five.

**Promise.** A detached hook is noticed in 0.5 s and repaired in 2 s more.

**Cause.** `check_files` calls `save_marks` on the main thread. **Cure to try:** give that write to the thread that writes the history.

**Script.** `stalled_state_dir.py`.

## Q5. M2 remains for a gateway that has an upstream

**Trigger.** A gateway with an upstream is stopped, its sessions are reset, and a plain server of another user takes the port. The gateway is then started too early, on its old store.

**Seen.** It could not bind, and stayed up. All five new connections to the plain server timed out, in three runs. 0.3.0 served all five.

**Promise.** None is broken to the letter, since the manual says "any session". But the gateway has no terminal, and its start is again an outage of the service.

**Cause** (by reading). The gateway dials its upstream, and both `Tally::awaited` and `hf_open` count outbound sessions. **Cure to try:** count only accepted sessions against another user's listener.

**Script.** `early_start_with_upstream.py`.

## Q10 and Q11. Two small ones

- **Q10.** If the daemon is down when a gateway with no session exits, new connections are still accepted 8 s later (3 runs), so terminals cannot fail over. The manual promises a refusal within a second, and 0.3.0 refuses.
  Since the fix of N3, a service with a listener is never vacant, and only a sweep changes that. The manual could say so, or the filter could refuse when no owner has called for some seconds and no session has opened. The script is `refusal_after_exit.py`.
- **Q11.** M3 remains if another user listens on the same port of 127.0.0.1: no connection to root's plain gateway opened in 5 s (3 runs), where 0.3.0 connects. `has_fallback` should compare addresses as well as ports. The script is `fallback_cookies_other_address.py`.

## What held

Eleven runs under load had 125,052 sessions, 803,911 replies, 69,341 payments and 1,057,548 judged ACKs, in 224 episodes of faults. They used an earlier tester's load and checker, with new faults (`record/storm.py`) and a second
checker of the packets alone (`record/wire_check.py`). The first checker reported 122 early ACKs for the gateway that commits early on purpose. I widened its excuse for connections that had no version at a table loss to the whole time that `drop-state` runs.
The second led to Q3, and also showed the resets of Q8.

- The faults were kills and freezes of the gateway in mid-resume, takeovers, kills of the daemon in a resize, a rebuild or a start, upgrades to another table layout and back, outages of up to 17 s, slow and full disks,
  flushed rules, and the loss of the link, its addresses, its routes and the loopback device.
- Other runs had an ifb shaper with bursts (M8), paced recoveries on 20 and 30 Mbit/s, SYN cookies with no window scaling and a store key, fifteen changed TCP and IP settings, and the upgrade from 0.3.0 with a rollback of the daemon.
- Apart from Q3 and Q8, the checkers named only these. Four keep-alive terminals timed out in a cut of the link. Ten waits of 3 to 5 s came in a run with loss and cuts, and the four that I traced followed lost packets.
  After one paced recovery on 20 Mbit/s, 45 terminals with messages of 20 kB or slow readers waited 3 to 6 s. That resembles R4 but is longer, and I did not trace it.
- Takeovers and kills with a standing queue of 40 to 250 ms on the host's input lost none of 1,760 downloads (`takeover_behind_shaper.py`). So I found nothing against M8, nor a queued RST that harms the next socket.
- M6's fix held for a stop of the hung gateway, a standby, a takeover, a second deletion and a resize. With a daemon that was frozen in the middle of a rebuild, a running gateway's sessions stalled until it woke, which resembles K36.
- M1, M5 and M7 were only read, and I found nothing beyond what their accounts admit.

## The existing tests that were changed

The report on the fixes of the core covers those up to 51be0c4. These were changed since.

| Test | Verdict |
|---|---|
| `test_a_peer_that_the_firewall_rejects_is_reset_and_never_served` | It was outdated by M1, which undid that behaviour. Its successor tests the opposite case, and K18 is open again. |
| `test_a_stranger_who_binds_the_port...` and `test_the_services_own_user...` | They now also run with SYN cookies, which is stricter. |
| `test_the_peers_sack_blocks_are_translated` | It was outdated by M4, and is as strict. |
| The test of a FIN in `test_unclaimed.py` | The old one had a race. It now sends data and FIN together, so a FIN that waits behind a zero window is no longer met there. |
| `test_a_successor_answers_a_repeated_syn...` | It now sends its first data twice. That is what a TCP would do, but it would no longer notice if the first copy were always lost. |
| The two tests of a SYN in an outage | They waited for a sweep, which hid N3. That wait is gone again, and they are as strict as before. |
| Simulation: `CMakeLists.txt` | Open scenarios must now fail for the expected kind of reason, which is stricter. |

## Leads that I had no time for

- For the whole time that new programs are lined up and dormant, `hf_emit` reads an empty table. So the filter's segments should lose their mark and DSCP, and those for link-local peers should be lost. That time is long with many interfaces (G11).
- Q6, Q7 and Q9 with Streams, and whether a fenced worker of the server layer can hand over a record in those cases.
- After the records' file has been made again, older tickets name another file. `lacks_version` then skips its check (K8), and a missing record reads as `rebooted`.
- If the daemon dies while it has turned `tcp_timestamps` on for a resume, nothing seems to turn it off again.
- I ran no guest, so Linux 6.1 and its clsact hooks were not tested. Nor were sequence wrap and 60,000 sessions.
