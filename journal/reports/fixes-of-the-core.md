# The fixes in the protocol, the filter and the daemon

An independent test of the changes since 7e9811e, on Linux 7.3. Every find was seen again at 51be0c4, and each was compared with release 0.3.0.
The machine was busy (a load average of 60 to 140), so no find rests on a short delay. No run gave a wrong byte, a doubled record or an early ACK.
The finds are in order of weight.

## M8. With a queue on the host's input, one kill still loses sessions, and more than in 0.3.0

**Trigger.** That of A13: the host shapes inbound traffic through an ifb device, and a worker of the reference gateway is killed while that queue holds 35 to 110 ms. No packet is lost.

**Seen.** In all nine runs (one with a longer queue), within eight kills, 9 to 27 of 40 sessions stayed held although the worker had logged them as resumed. In the one run that waited, all 16 were reset as `hold_expired`.
0.3.0 left 1 to 4 of 40 without a reply in five runs. Without the queue, 19 kills lost none.

**Promise.** A peer sees no RST and no hang if the application returns within 20 s.

**Cause.** The entry is held while the worker's new socket is alive. For each of 39 such sessions the kernel had sent a RST without ACK that carried the socket's mark, and the socket still existed. The rest is by reading.
A queued segment with an earlier socket's acknowledgment number meets the new socket in SYN-RECEIVED. Linux answers with a RST and keeps the socket. `from_socket` takes any RST with that socket's cookie for its death.
The socket has nothing to send, so it is never dismissed, and the worker never finds out. The fix of A13 lets a socket go live on an earlier attempt's SYN, while its own final ACK is still in the queue, which widens this gap.

**Cure to try.** Let a RST without ACK count only if the socket is missing. Also have an owner give its socket up when the daemon names that session as held.

**Script.** `shaped_restart.py`.

## M4. With SACK on by default, uploads from peers without timestamps stall, with no fault

**Trigger.** Eight Linux terminals with cubic, with SACK and without timestamps, each send a request of 1 MB over a 20 ms link that loses 3% of their packets. Windows is commonly set up with the same options, but was not tested.

**Seen.** In five runs, 5 to 8 of the 8 were unfinished after 25 to 60 s. Their RTO reached 15 to 29 s, while SRTT stayed below 40 ms. 0.3.0, `sack = false` and plain TCP took at most 7 s, and the same peers with timestamps 8 s.
In the run under load, with 1% loss and outages, one such upload waited 123 s, of which 57 s were one time-out.

**Promise.** A hang counts as a loss. The manual admits only that `sack = false` can be several times faster.

**Cause.** R1's fix made `sack = true` the default. With no SACK blocks every hole needs a time-out. The likely reason for the growth is Karn's rule: each ACK covers a retransmission, so without timestamps there is no sample, and the back-off stays.

**Cure to try.** Agree SACK only with a peer that also offers timestamps. Peers without them then have R1's remaining risk again.

**Script.** `upload_without_timestamps_stalls.py`. `upload_after_outage_crawls.py` and `lossy_requests.py` are measurements.

## M1. A moment's rejection of SYNs resets every session that has yet to commit or send

**Trigger.** An input rule answers SYNs with a RST, either for 3 s during a restart or above a rate. The gateway is killed once.

**Seen.** 60 of 60 established sessions with no earlier request were reset as `aborted`, in four runs, and 57 of 60 under the limit on the rate. Twenty of them had a first request waiting. 0.3.0 served all 60 in both cases, and so did the new code without the rule.
The manual does ask that the port be exempt from limits on the rate of SYNs.

**Promise.** No RST if the application returns in time; a session that has neither committed nor sent reaches the next owner as new.

**Cause.** `is_barred`, from K18's fix, ends any such session at the first refusal, even one that a real listener had accepted.

**Cure to try.** Apply it only to handshakes that the filter answered, and only after some seconds of refusals.

**Script.** `rejecting_limit_resets_new_sessions.py`.

## M2. A gateway that fails to bind cuts off the server that has the port

**Trigger.** A plain server of another user is serving the port. A Holdfast gateway with an empty store is started, as may happen too early in a migration or after a rollback. It cannot bind, and exits.

**Seen.** The filter dropped the running server's SYN-ACKs for about 5 s after a single start, and throughout the run when the gateway was restarted at each exit: 8 of 8 connections timed out, in four runs. 0.3.0 served all 8. There was no session at all.

**Promise.** None is broken to the letter, since the manual says that another user gets no new connections while the gateway is trying to listen. But a harmless failed start has become an outage of the service.

**Cause.** `Owner::listen` declares an address that it could not bind (G5), and `hf_is_from_impostor` (K15) does not ask whether any session waits.

**Cure to try.** Treat nobody as an impostor while the service has no session.

**Script.** `failed_bind_blocks_running_server.py`.

## M6. Deleting the version records while the gateway hangs now costs every session

**Trigger.** The file is deleted while the gateway is frozen. The gateway is then killed and restarted. The daemon and the table stay.

**Seen.** 20 of 20 were reset as `no_record`, in three runs. 0.3.0 resumed all. So did the new code if the gateway was running, or was already dead. O13's account admits this cost, but not that 0.3.0 survived it.

**Promise.** No RST if the application returns in time.

**Cause.** `replace_if_deleted` lets go of the only copy of a served store's records within half a second.

**Cure to try.** Keep the old file open, and copy a store's missing records from it once its owner has died or been fenced without having rejoined.

**Script.** `deleted_records_with_hung_gateway.py`.

## M7. The daemon's upgrade stops a host whose firewall accepts only by connection state

**Trigger.** A chain with policy drop opens the service's port and accepts `ct state new,established,related`, but has no rule for loopback. The manual asks for such a rule.

**Seen.** 0.3.0 served and resumed there, although its self-test failed. With such an output chain, 10 of 10 live sessions stopped at the daemon's upgrade (two runs). With an input chain they stopped at the gateway's next start (one run). The new `holdfast check` exited with 0 and no warning about it.

**Promise.** An upgrade costs at most a short stall.

**Cause.** D9's fix makes the calls `untracked`.

**Cure to try.** Have `check` fail on such a ruleset, and say so in the change log.

**Script.** `stateful_firewall_stops_calls.py`.

## M3. A fallback to plain TCP cannot use SYN cookies

**Trigger.** The gateway is dead, a session is held, and root starts it with `--plain`. The host answers with SYN cookies (`tcp_syncookies=2` in the script).

**Seen.** No connection opened in 10 s, in four runs. With 0.3.0, or without cookies, one opened at once.

**Promise.** The manual says that root and the service's user may answer on the port.

**Cause.** `hf_is_from_impostor` counts a SYN-ACK with no socket as a stranger's. K15's account mentions this.

**Cure to try.** Let the daemon, which lists the listeners with their users, tell the filter where a stranger listens.

**Script.** `plain_fallback_loses_cookies.py`.

## M5. Abandoned handshakes of any age get their SYN-ACK again at every restart

**Trigger.** 2,000 SYNs from a peer that never answers, and restarts of the gateway from 105 s later.

**Seen.** 2,000 SYN-ACKs at each of three restarts, in two runs. 0.3.0 sent none. I did not measure the harm to a recovery.

**Promise.** None. The account of W9 says that a flood is not to be multiplied.

**Cause.** `Handshakes::repeat_due` starts from time zero at each loss of an owner, and has lost its limit of 63 s. Entries of `hf_openings` do not expire.

**Cure to try.** Bring the limit back.

**Script.** `old_handshakes_answered_again.py`.

## What held

- Two runs under load (`record/load.py`), with 1% loss, duplication and reordering, and with kills, freezes, takeovers, table losses, resizes, deaths of the daemon and slow disks. The second also deleted the records and the control socket.
  They had 23,271 sessions, 83,845 replies, 12,327 payments and 140,704 judged ACKs. There was no wrong byte, lost or doubled payment, early ACK or unexplained reset. Fourteen waits were over 3 s, thirteen of them for peers without timestamps (K33 and M4).
  The other began with a lost SYN-ACK and a lost segment, and I did not trace it to its end.
- The same load through an ifb shaper with bursts, with 24 faults (`record/variants.py`): 7,648 sessions and no breach. Its link lost three packets unrecorded, so its waits are not to be trusted.
- The upgrade from 0.3.0 under load: a new daemon under an old gateway, the daemon's rollback and upgrade in outages, table losses, and then the new gateway. No session with a version was lost. The checker flagged 66 resets before a first reply.
  The four that it printed had opened in an outage in which the table was lost, which the design allows; I did not examine the others. An earlier run's early ACKs came from my leaving the recorder of syncs out of the old gateway.
- Two runs of `chaos.py` on bare sessions, with faults for each flow, one with redials and fragments: 1,390 sessions, and no wrong byte, early ACK or hang.
- A13's own script booked nothing twice in 66 kills, with three ranges of queue.
- An operator's old `hold --seconds` does not shorten a later hold after a table loss (`old_hold_shortens_a_later_one.py`).

## The existing tests that were changed

None was deleted. Files that are not named here only gained tests, helpers or entries in a list.

| Test | Verdict |
|---|---|
| `coincidence_test.cpp` (two tests of FINs) and `Crash.ARepeatedFin...` | Outdated by K37's burst of four. They still show where the limit lies, so they are as strict. |
| `Live.AMicrosecondClockMayWrap...` | Outdated by W2, since a TSval of zero now means none. As strict, and zero has its own test. |
| `LostWl1.TheOwnerIsToldToRecord...` | Outdated by W3. It now demands the flag at any lead, which is stricter. |
| `Splice.ASynAckFromOutsideTheCopyIsRefused` | The old expectation was part of A13. As strict. No test has a RST from a socket that lives on (M8). |
| Simulation: `excuses.cpp` | The old excuse copied the product's 0.5 s and hid R1. The new one is stricter. |
| Simulation: `simulation.cpp`, `faults.cpp`, `tcp_input.cpp`, the record's band | Stricter: the pace is now checked after some table losses. |
| Simulation: `CMakeLists.txt` | The old scenarios run as before. The open ones use `WILL_FAIL`, so they pass on any failing exit, even for a file that cannot be read. They should match the expected message. |
| `test_sack_is_agreed...` and `rig.py` | Outdated by the new default. As strict, and both values are covered. Neither notices M4. |
| `puppet.cpp` | Outdated by K8. But every puppet now sets `without_versions`, so no test that uses one runs the default. That is looser, and should be an option of the puppet. |
| `test_sessions_shows_offsets_and_filters` | The old one expected `::/0` to match IPv4 peers. The new one checks both families, and is stricter. |
| `test_under_load.py`, `build-0.2.0`, `pacer_test.cpp` | Rearranged, with the same assertions and new cases. |

## Leads that I had no time for

- M8 on Linux 6.1 and 6.12, where such a RST may not carry the socket's cookie. I ran no guest, so A11's fix is untested too.
- A RST that dismisses one socket may wait in the host's queue and reach the next, which has the same RCV.NXT.
- Every second splice uses the socket's own interface (D3). With asymmetric routes and a rule that rejects there, `is_barred` may reset the session. After a late SYN, the session may keep the wrong interface.
- After R6's early finish, the tombstone acknowledges all output, which a new socket that has not yet sent all of it again may ignore.
- `save_marks` writes to the state directory on the daemon's main thread, so a stalled disk may stop the patrol and the watchdog.
- A commit of over 200 ms now shuts the window and uses a sequence number. A one-way feed on a slow disk may use up a small window of the peer's sooner.
- The pacer's panels for several services, the new metrics server, and a change of a service's user were only read.
