# The last fixes of the core, and the core under load

An independent test, by a model that had not written the code, at 6fc8108. It ran on Linux 7.3 on a busy machine, and in guests on 6.1 and 6.12. It tried the fixes of
Z1, Z2, Z3, N14, O8, K46 and D4. Causes were read in the code, and no cure was built. I saw no wrong byte and no doubled payment. The only early ACKs were those of Q21 and Q26.

## Q20. With the daemon down, a short pause hangs a terminal that has no TCP options

After a stall, the fix of K21 acknowledges all but the last byte. A Linux terminal with one segment in flight retransmits that byte, without PSH if it is from the middle of a write.
`release_last_byte` takes it for a window probe, although the window is open, and only the daemon's timer would end the wait. After a pause of 0.35 or 1 s, five of five terminals were still
waiting 30 s later, and with `tcp_retries2=5` they timed out. The script sets an initial window of one segment. Under load, a lost SYN or segment led to the same state.
With the daemon up, or with 0.3.0, all were served. Sessions are promised to carry on without the daemon. The script is `last_byte_without_daemon.py`.

## Q30. The fix of Z3 makes lwIP abort

That fix sends the last ACK when the peer answers any probe, even while our window is still zero. lwIP then ends with "persist ticking with empty send buffer".

| The probe | What else it takes | Aborts | Controls that passed |
|---|---|---|---|
| The pacer's, in a paced recovery | One sync of 2.3 s in one of two workers, and no loss | 3 of 3 | 0.3.0, no pacing, no slow sync |
| The same | One lost window update | 4 of 5 | No pacing, no loss |
| That of a pulse, after a table loss | A stored request, and one lost window update | 10 of 15 | No loss, no table loss |

The README says that it takes three lost updates. A cure to try is to count the answer only once the window is open. The scripts are `lwip_in_a_paced_recovery.py` and `lwip_lost_updates.py`.

## Q21, Q26 and Q22. Two gaps in D4's guard, and one wrong drop

The first two need D4's own fault: the daemon is down, the ruleset is flushed, and the route moves to an interface with no filter. Each then acknowledged 100 uncommitted bytes from a gateway in its own control group.

- **Q21.** A host that tracks connections and has once used `canary`, as the manual's installation does, counts its uncovered interfaces as safe exits from then on, even after the daemon restarts.
  The manual names only `unprotectable = "serve"`. It showed on 6.1 and 6.12, and not without the canary.
- **Q26.** The guard knows only the sockets that the daemon was given when they were new. It misses sessions that opened under 0.3.0's daemon (6.1), and all those that were open at a rollback of the daemon and back (both kernels).
- **Q22.** With the rules in place and no fault, the guard keeps a terminal that `canary` leaves unprotected from connecting by an uncovered interface. It happens if conntrack sees its first connection after the daemon has started.
  `follow_settings` then changes the rules and not the list of exits. It showed on both kernels, and not after a reload or without the control group.

The cases are in `guest_guard.py`, which `in_guest` runs.

## Q31. With the daemon down, a flush of the `inet` family alone silences the filter

After `nft flush ruleset inet`, the filter's test of the rules still succeeds, since it needs only the `ip` or `ip6` table. `made_out` then discards every real segment. In an outage of 8 s, all four keep-alive terminals timed out in
seven of seven runs, four of which only emptied that table or its `output` chain. With the gateway running, an upload of 500 kB had no reply in 12 s, in two runs. A full flush costs nothing, as the manual promises. 0.3.0 loses the keep-alive terminals too. The script is `partial_flush.py`.

## Q23 and Q27. The fix of Z1 asks the wrong question

It prolongs a hold only if the host still has the session's address. What matters is whether the peer can be reached.

- **Q23.** Taking a link down removes its IPv6 addresses, and an operator's tools may flush the IPv4 ones. If the gateway restarts meanwhile and the link stays down for the hold time, idle terminals are reset, which is A2 again.
  All five were reset in five of five runs. They survived without the restart, or if the address stayed. The script is `link_down_loses_sessions.py`.
- **Q27.** A link-local session whose interface is recreated cannot be bound, although its address is listed. Its terminal's request arrived, and it was still held 30 s into a hold of 6 s, in two runs.
  By the code that lasts 15 minutes. 0.3.0 resets it. The script is `link_local_recreated.py`.

## Q24 and Q28. Two costs of the fix of Z2

- **Q24.** Each attempt leaves an unreachable session 20 s, and attempts are now 2 s apart. A second outage of 19.3 s, in which the terminal came back, reset it in three of three runs. The kill was timed late in that gap.
  The script is `second_outage_after_late_retries.py`.
- **Q28.** While one terminal is absent, another session that loses its socket waits for two of those slow rounds. Its reply took 2.1 to 3.7 s, against 0.01 s. The script is `detached_waits.py`.

## Q25. O8 remains in two forms

Terminals whose handshake is under way at `holdfast reset` are held although a plain gateway then listens, with no `--rate`. With 20 dials a second that was four terminals at a round trip of 200 ms, in three runs.
If the hold runs out by itself, the redials are accepted too: in one run, all 30 terminals were still held 10 s after a plain gateway had started. The script is `return_to_plain.py`.

## Q29. The fix of N14 repairs the rules again and again

While another program made 200 nftables transactions a second, one emptied chain caused 134 repairs and log lines in 10 s. It was 4 at 50 a second, and 1 with 0.3.0. No session was harmed. The script is `rules_churn.py`.

## What held

Eleven runs under load had 384,563 sessions, 1,434,076 replies, 174,782 payments and 2,367,345 judged ACKs, in 206 episodes of faults. They used an earlier tester's load and checker, with new faults (`record/storm.py`)
and my own checker of the packets (`record/wire_check.py`), which led to Q31. I did not try that checker on a deliberately faulty gateway. The faults were kills, freezes and takeovers of the gateway and its workers, a dead or frozen daemon,
table losses, resizes, bad disks, cut links, lost routes and addresses, destroyed sockets, damaged rules and the operator's resets. Apart from the finds and the effects of those resets, the checkers named these.

- About a dozen new connections were reset at a table loss before any reply. The two that I traced had opened in an outage and had no version, which is K41.
- Sixteen keep-alive terminals timed out in runs with cuts or heavy loss. The two that I traced had lost packets on the link.
- With the daemon killed in a paced recovery on 60 Mbit/s, over a thousand replies took 3 to 16 s. In the four that I traced, the window reopened after about 4 s. In three of those the link then dropped the request, and a backed-off timer ran.
  Four other waits of 3 to 3.6 s came in a run with the daemon up.
- Five retransmissions went unanswered in the 35 ms of a resize, since a frozen table answers only keep-alives. No session was lost by it.
- One connection got a second SYN-ACK just after its clean close, on a link that duplicated and delayed packets. I did not trace its end. One operator's reset was listed as `aborted`.
- If the gateway dies just after a clean close and the terminal redials from the same port, `on_close` says `gone` and not `finished`.

Outside the load, these held.

- K46's fix: 40 Linux terminals with the smallest buffers finished their downloads within 1 s of a kill and a table loss, in twelve rounds.
- A prolonged hold outlasted a table loss, a resize, a dead or frozen daemon, a standby, a takeover, killed workers, deleted records and a shorter hold time.
- D4's guard worked under the restrictions of the shipped units, with `IPAccounting`, with `hidepid`, after a table loss and after a detach. The same test of the units failed with 0.3.0's daemon, as it should.
- Six sessions each carried 4.3 GiB both ways exactly, through about 100 kills, table losses and resizes. Three of them met faults within a few MiB on both sides of 2^31 and 2^32.

## Leads that I had no time for

- Repeated partial flushes left retransmissions unanswered with the daemon up too. I did not find out whether that can cost a session.
- With `--rate`, a reset marks the service as vacant even after a gateway has returned. A crash just then should refuse new connections until the next sweep.
- The guard lets through any packet that is not plain TCP, so an IPsec policy or an IPv6 extension header should take an ACK past it.
- I did not run 60,000 sessions, TLS or Steps.
