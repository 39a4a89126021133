# The second round of fixes to the protocol, the filter and the daemon

An independent test on Linux 7.3, on a busy machine. The finds were seen at df21742, and the daemon's fixes were tested at b4f06e4. Later commits address Z1 to Z3
(6d032fc, 75dbf19 and 8ac92ff, by their titles), and I did not run those. I saw no wrong byte, early ACK or doubled payment.

## Z1. A reachable terminal is not reset when the hold ends

**Trigger.** The service's address has left the host at a restart, and the terminals' packets still arrive there.
**Seen.** In 3 of 3 runs, all five terminals were still waiting 20 s into a hold of 4 s. By the code that lasts 15 minutes. With 0.3.0, or with no replacement, they were reset at 4 s.
**Promise.** A session is reset when its hold ends, unless the host has no route or next hop to its peer.
**Cause.** The bind fails, so no SYN reaches the filter, and `is_cut_off` from the fix of A2 takes that for an unreachable peer.
**Cure to try.** Do not prolong the hold after a failed bind. **Script.** `reachable_peer_is_not_reset.py`.

## Z2. A terminal that is switched off slows its worker for 15 minutes

**Trigger.** A terminal on the host's own link is off at a restart.
**Seen.** After the hold had ended, replies of over 15 ms took up 11% and 14% of another terminal's time in two runs, and 48% with 1,500 such sessions in one. It was under 1% with 0.3.0, and 4% with the terminal left on.
**Promise.** None is broken. It is a cost of A2's fix that its account omits.
**Cause.** `resume` waits 20 ms for each batch's handshakes, every 250 ms. **Cure to try.** Retry less often after the hold time. **Script.** `absent_terminal_slows_the_rest.py`.

## Z3. A reply waits for the ACK of the last byte

**Trigger.** A Linux terminal with neither timestamps nor window scaling writes a request in two parts during an outage, with Nagle's algorithm on.
**Seen.** With a table loss, the median reply came after 0.8 s and the last after 1.0 and 1.1 s in two runs. Without one, the last came after 0.3 to 0.8 s. 0.3.0, and terminals with options, took at most 0.04 s.
**Promise.** Waiting terminals have their reply within a second. K21's account says that replies do not wait.
**Cause.** The second part waits for the ACK that the fix of K21 keeps back until the third tick. **Cure to try.** Send it when the peer answers a probe. **Script.** `last_byte.py`, with `DROP=1`.

## Z4. A2 remains for a connection that opened during the outage

**Trigger.** A terminal connects while the gateway is away, and is then unreachable for longer than the hold time.
**Seen.** It was reset as `hold_expired` in 3 of 4 runs, each with another cut and further fault, while the older sessions survived. It survived a lost carrier alone. I ran no separate control.
**Promise.** The architecture page exempts accepted connections whose peer is unreachable. Nothing confirmed is lost.
**Cause** (by reading). `arm` leaves out attempts with `kFresh`. **Cure to try.** Say so in A2's account. **Script.** `unreachable.py`, with `HOW=blackhole MID=daemon`.

## What held

Three runs under load had 53,265 sessions, 172,255 replies, 21,857 payments and 253,730 judged ACKs, in 31 episodes of faults. Only the third ran on b4f06e4.

- The first had no breach. The second, with 1% loss, had three waits of 3 to 3.9 s, each after a lost packet. The checker of packets found nothing in either, and was not run on the third.
- The third reset 1,246 sessions as `no_record`, when the version records were deleted and the gateway was killed while the daemon was being killed too. No process then holds the file, which Q2's account admits.
  One payment was booked there with no answer and no mark, and the checker lists that as a note.
- In the third run's last episode the host had no route to the terminals for up to 2.8 s. Five keep-alive terminals timed out, and ten others waited 3 to 5 s more. I did not trace these or compare them with 0.3.0.
- The earlier tester's scripts for Q1, Q2, Q4, Q5, Q6, Q8, Q10 and Q11 now pass, in one run each. Q3 was met only by the load's kills in a resize.
- Four series of deleted records, hung gateways, takeovers, resizes and table losses lost nobody, with this gateway or that of 0.3.0 (`records.py`). The daemon's rollback to 0.3.0 worked (`rollback_of_the_daemon.py`).
- Keep-alive terminals outlasted 17 s, with a table loss, a dead daemon, a resize or a rollback (`keep_alives.py`).
- Downloads behind shut windows went on within 2 s after kills and table losses (`shut_window_after_table_loss.py`, `flood_after_table_loss.py`). Stalls in a first threaded client, also with 0.3.0, did not recur with a simpler one.

## The existing tests that were changed

I read these up to b4f06e4, and ran none.

| Test | Verdict |
|---|---|
| `test_killed_at_a_step_of_a_sessions_life` (893993b) | The old one had a race, since a gateway with no session is rightly refused. The new one is slightly looser: it excuses a refused first dial at every step, and does not check that the gateway died in its opening. Its check for a RST covers only the second connection. |
| The two tests of a SYN in an outage | They no longer wait for a sweep, which is stricter. |
| The two `Coincidence` tests of a probe | They were outdated by N2 and K46. The first now also checks that answered probes lend no room. |
| `ARepeatedFinIsAnsweredOnlyAFewTimesAtOnce` | It names its number, which is stricter. |
| The simulation's `late_fin` | Its excuse and budget are narrower. |
| K22's test with lwIP | It now drops only the first update, which is weaker. The harder case remains as an expected failure, but not a strict one. |
| A2's test | It waits 1.3 hold times where it waited two, with one terminal where it had three. A unit test covers the bound. |
| K38's test | It is stricter, since it also covers a probing peer. |
| The tests of K21, K39 and K47 | They moved, and must now pass. I did not compare K39's line by line. |
| The tests of K25, K44, G14, F5, O8 and O16 | They left the known issues for successors that I did not compare line by line. |

## Leads that I had no time for

- D4's guard needs control groups, and so a guest. I only read it. Sessions that were open before the upgrade seem to get no guard until they are resumed.
- K25, K39, K44, F5, G14, N9, O8 and Q7 were read, or met only under load. I staged no case of my own for them.
- A recovery that stays open for an unreachable peer may keep the daemon from restoring the host's TCP options for as long.
