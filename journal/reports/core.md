# Finds: the protocol, the filter and the daemon (7e9811e)

Worst first. Linux is 7.3, or Debian's 6.1 or 6.12 in the project's guest (`in_guest.py` runs a script there). Each script passed
with its trigger left out. Causes were read in the code unless a trace is mentioned, and no cure was built. An ID in a heading names a
find. The promises are given in words.

## A13. A SYN from an abandoned splice shifts the input, and a payment is booked twice
- **Trigger.** The host shapes inbound traffic through an ifb device. A worker is killed while a burst of other traffic keeps 35 to 110 ms in
  that queue, and terminals send a request just then. On 7.3 the link also loses the host's packets for 0.4 s, so that the request is retransmitted.
- **Seen.** A handler was given a payment twice, and the back end got it as two sound records with different numbers, in 4 of 4 runs, each within
  three kills. The session was then reset as `input_ahead`. With the burst or the kill left out, 1,800 payments were each booked once.
  On 7.3 with no loss the session hangs instead, with its socket in SYN-RECEIVED, or established with all input out of order: 1 to 12 of 30 sessions of the reference gateway at one
  kill. **On 6.1 and 6.12 no loss is needed:** with bursts of 100 to 400 ms in the slower guest, payments were booked twice within two kills, in one run on each.
  There the reference gateway had 33 and 53 of 300 sessions reset or hung in ten kills. The controls were run only on 7.3.
- **Promise.** After any crash each side reads a stream with no duplicate, under any faults. Nothing resumes at a wrong offset. A hang counts as a loss.
- **Cause** (read; the sockets' states agree). `resume()` gives a socket 20 ms, and then tries with a new one. The SYN that the filter made for the first
  is still in the host's queue, and reaches the second. If the input copy grew in between, that socket's RCV.NXT is below `splice.input_start`.
  `finish_open` (`src/protocol/splice.hpp`) sees this and drops the SYN-ACK, but leaves the phase at `connecting`. The socket's own SYN then arrives, and draws a
  challenge ACK. `local::send` (`from_socket.hpp`) takes any such segment for the end of the handshake, and `note_ack` ignores its low ACK. The library
  hands over the copy up to `input_start`, and the socket still expects those bytes. A retransmission that also covers newer input delivers them again.
- **Cure to try.** In `connecting`, accept a segment only if its ACK is not below `input_start`. On a mismatch, there or in `finish_open`, go back to `held` and dismiss the
  socket. Let `settle` also compare the socket's initial receive sequence number with `input_start`, as `hf_check_new_socket` does for a claim. The simulation
  should delay the segments that the filter makes for a socket past the end of their attempt.
- **Scripts.** `late_syn_pays_twice.py`; `late_syn_shifts_stream.py` for the reference gateway (`CUT=0` for the hangs).

## A11. With the fq queueing discipline, the filter's own segments are dropped
- **Trigger.** The interface has `fq`, as is usual with BBR, and some program has a socket with `SO_TIMESTAMP`. That makes the kernel stamp all received
  packets. No fault is needed.
- **Seen.** A 200 kB upload was unfinished after 15 s, and 10 of 10 terminals with keep-alives timed out in an 8 s outage, in 3 of 3 runs (two on 6.12, one on 6.1).
  The queue counted all 38 of its drops as `horizon_drops`. Without that socket, or with `fq_codel`, the upload took 0.1 s and all terminals survived. The link was a tap
  device. Over a veth, drops were counted too, but the keep-alives were answered.
- **Promise.** A peer sees only a stall. While a session is held, each retransmission and probe is answered. A fault in the host's set-up is named.
- **Cause** (the drops are confirmed; Linux's part is from memory). A made segment passes loopback's input, and there gets the wall-clock time in `skb->tstamp`. The
  `dup` rule keeps it, and `fq` reads it as a departure time decades ahead. The build machine's kernel has no `fq`, and no test uses it.
- **Cure to try.** Set `tstamp` to zero in `made_out` (`src/filter/egress.hpp`) and in `send_directly` (`emit.hpp`).
- **Script.** `fq_drops_answers.py`, in the guest.

## A2. Idle terminals that cannot be reached during a restart are reset
- **Trigger.** The next hop does not answer ARP, or the route is withdrawn, or the link has no carrier, for longer than the hold time. The gateway is killed and restarted
  at once in that time. The terminals send nothing until the path is back.
- **Seen.** 10 of 10 were reset as `hold_expired`, in 4 of 4 runs (each way with a 20 s hold, and ARP with the default). With a freeze in place of the kill, all were served.
- **Promise.** If the application returns within 20 s the peer sees no RST. The peer gave up on nothing, and no packet of its was lost.
- **Cause.** A splice needs the socket's SYN to reach the egress hook, and so needs a route and a resolved neighbour. Failed attempts do not prolong the hold.
- **Cure to try.** Prolong the hold while a live owner has presented a position that fits, and only the path is missing. Better, catch the splice's SYN before neighbour
  resolution, which would cure A12 too.
- **Script.** `unreachable_at_resume.py`.

## A12. With more than 1,024 terminals on the host's own link, one restart loses sessions
- **Trigger.** 4,000 idle terminals need an ARP entry each, and `gc_thresh3` has its stock value. The gateway is killed and restarted at once.
- **Seen.** 932 and 931 sessions were reset as `hold_expired` in 2 of 2 runs on 6.12, and the last of the others resumed after about a minute. With the terminals behind a router, all resumed in 1.5 s.
- **Promise.** The same as A2's; replies within 3 s; and that Holdfast works with the stock sysctls.
- **Cause.** A2's. Each splice takes a neighbour entry, even for a peer to which nothing is sent.
- **Cure to try.** A2's. At least let `check` compare the sessions on the link with `gc_thresh3`.
- **Script.** `neighbour_table_full.py`, only in the guest.

## A1. A terminal that redials from its port after the gateway closed is locked out for as long as it tries
- **Trigger.** No fault of the host. The gateway closes a session first. The terminal dials again from the same port with a lower TSval, as after its own restart. The script's link shifts the TSvals.
- **Seen.** 0 of 5 connected, in 2 of 2 runs, one of 130 s. No SYN was answered, and the TIME-WAIT timer stood at 59 s after 20 s. With `plain` all connected in 0.03 s.
  On 6.12 they connect while the tombstone lasts. With `hold_seconds = 20` and a first SYN after 25 s, none connected on either kernel.
- **Promise.** After the end of a session, a new SYN may reuse the addresses.
- **Cause.** It is R5's, but with a live listener. TIME-WAIT answers the SYN with an ACK, and the peer's RST would clear it. `from_socket` absorbs that ACK when its cookie is the old
  socket's, and `egress()` drops it when there is no entry. Each SYN that fails PAWS starts TIME-WAIT again, so a longer tombstone alone is no cure.
- **Cure to try.** Send the tombstone's own ACK whenever an opening is unanswered, and keep the tombstone for as long as the TIME-WAIT socket exists. Or destroy that socket.
- **Script.** `time_wait_locks_out.py`.

## A9. An upstream is never resumed while the host's inbound queue is over about 30 ms
- **Trigger.** The shaper of A13, with a standing queue of 40 to 170 ms, and one kill with an immediate restart.
- **Seen.** The upstream was reset as `hold_expired` in 5 of 5 runs, with a 20 s hold. Terminals got through. With an empty queue all were answered in 0.15 s.
- **Promise.** If the application returns within 20 s the peer sees no RST.
- **Cause.** `kHandshakePatience` (`src/client/resume.cpp`) is 20 ms at every attempt, so each SYN-ACK meets a later socket, which refuses it.
- **Cure to try.** Keep the socket of an unfinished attempt, or double the patience at each try without blocking the loop.
- **Script.** `ingress_shaper.py`.

## A8. After a takeover, the frozen gateway's last dial keeps the upstream
- **Trigger.** The gateway hangs between `connect` and its claim, and a successor takes the store over. The upstream serves one connection at a time.
- **Seen.** The first connection stayed open and silent, and the successor's waited behind it, in 3 of 3 runs, one of 75 s. If the old process wakes, the upstream gets a RST (2 of 2).
  With a kill in place of the freeze, the successor adopts the connection. The RST first showed in three random runs.
- **Promise.** Each store keeps one connection to an upstream. A session that has neither committed nor sent reaches the next owner as new.
- **Cause.** `ticks::expire` (`src/protocol/tick.hpp`) never takes an outbound session for neglected, and fencing destroys only the old owner's listeners.
- **Cure to try.** Note the cookies of an owner's dialling sockets when the daemon marks them, and destroy those sockets when it is fenced.
- **Script.** `frozen_dial_keeps_upstream.py`.

## A3. One lost segment and a crash of 0.1 s cost an upload 25 s
- **Trigger.** A Linux terminal sends 500 kB on a 100 ms link. One segment is lost, and the worker is killed before the hole is filled.
- **Seen.** The reply came after 25.4 s (Reno, 2 runs) and 26.6 s (BBR). With only the loss or only the crash it took 0.1 s, and with `sack = true` 1.5 s.
- **Promise.** All waiting terminals have their reply within 3 s.
- **Cause** (in the trace). What lay behind the hole dies with the socket. The peer is in fast recovery without SACK, and sends one segment for each partial ACK (RFC 6582).
- **Cure to try.** Offer SACK by default. For peers without it, keep the first partial ACK back until the peer's retransmission timer has run, if `received` is far past `input_start`.
- **Script.** `hole_at_restart.py`.

## A6. A resize makes a fast upload wait 5 s
- **Trigger.** `holdfast reload` with another `max_sessions`, during an upload of 5 MB/s on a 100 ms link with no loss.
- **Seen.** Replies, which come every 0.02 s, stopped for 5.0 to 5.6 s in 3 of 3 reloads (Reno), and for 3.1 s in 2 of 3 (BBR). With `sack = true` it was 1.3 s at most, and with an unchanged size nothing.
- **Promise.** None names this wait outright. It is over the 3 s that an outage may cost.
- **Cause.** The frozen table drops a run of segments, which the peer then repairs as in A3. **Cure to try:** A3's.
- **Script.** `upload_crawls.py`.

## A4. A terminal that dials in an outage escapes the host's MSS clamp, and hangs
- **Trigger.** The host clamps the MSS to 1,200 for a path that drops larger packets silently. Terminals dial in a 2 s outage, and later send 3,000 bytes.
- **Seen.** 5 of 5 had no reply after 15 s, in 3 of 3 runs. Earlier sessions were served, and so were all with a freeze in place of the kill.
- **Promise.** MSS clamps need no change. The manual gives the MSS of 1,220, but not this consequence.
- **Cause.** `stand_in_syn_ack` (`src/filter/egress.hpp`) is made after the host's rules, with a fixed MSS.
- **Cure to try.** Use the lowest MSS that the service's real SYN-ACKs have carried, or 536 for IPv4.
- **Script.** `stand_in_ignores_clamp.py`.

## A5. A dial to an upstream that does not answer ARP never fails
- **Trigger.** An upstream on the host's subnet is off for 40 s.
- **Seen.** It was reached 29 s after its return, in 3 of 3 runs. With `plain` it took 0.8 s, and only `plain` logged "No route to host".
- **Promise.** The gateway redials after 250 ms, doubling to 2 s.
- **Cause.** The effect is S17's. Here the host's own ICMP error quotes the SYN with the output guard's port 0, so it finds no socket. **Cure to try:** S17's deadline for each attempt.
- **Script.** `upstream_host_down.py`.

## A7. Without timestamps, a short crash slows a download about fourfold
- **Trigger.** A terminal without timestamps downloads 3 MB on a 300 ms link with no loss, and the worker is killed once.
- **Seen.** The rest took 11.7 to 12.7 s in 3 of 3 runs, against 2.0 s with no kill and 3.0 s with timestamps. The new socket had retransmitted, and its `ssthresh` was 11.
- **Promise.** All waiting terminals have their reply within 3 s; here the whole reply takes a new connection that long.
- **Cause** (inferred). The new socket repeats what is still in flight, or times out after 200 ms, takes the result for loss, and cannot undo that without timestamps.
- **Cure to try.** Keep from the socket the duplicate ACKs that its repeats of the old socket's output draw.
- **Script.** `download_crawls.py`.

## A10. A terminal's RST during a resize is lost
5 and 7 of 2,000 aborted sessions were still live 5 s later, and none after a reload with the same size. The frozen table drops the RST, and nothing asks the peer again before
the keep-alive. No promise names this. A cure to try is to note the flows whose segments were dropped, and probe them after the move. The script is `reset_lost_in_resize.py`.

## Known bugs reproduced
- **R1 hits upstreams too,** as the earlier report guessed: 22 of 40 were lost in 2 of 2 runs, and none with `sack = true` or without the jumps in delay (`upstream_stale_retry_clock.py`).
- K41 and K44: after a kill and a table loss, silent peers whose connections nobody had taken were never told. Upstreams are among them.
- With `input_copy_mib = 1`, small requests that did not fit waited up to 5.3 s after the return, for the peer's backed-off timer. The manual admits a slower recovery.
- Small: a `take_over` start exits at once if the daemon is down and the old process still has the store, though the manual says that a used store waits.

## Tried, and held
- `both_ways.py` is a new load with its own checker. It runs outbound and accepted sessions that end in five ways, compares every reply byte, and compares every ACK on the wire with what
  the store holds at the next restart. Ten runs had about 22,000 sessions (9,000 outbound), 220,000 answers and 100 episodes of faults. The faults were kills, stops, freezes, failovers,
  takeovers, daemon kills and freezes, resizes, table losses, cut links, a falling path MTU, ARP flushes and address flaps. Runs also had loss, SYN cookies, the manual's firewall, strict
  connection tracking and a short outbound queue. **There was no early ACK and no wrong byte.** The only breaches were A8 and K44, and a lost final ACK under SYN cookies, which plain TCP also suffers.
  This checker was not tried against a deliberately faulty gateway.
- Three runs of the earlier whole-system load with new seeds and settings had 55,000 sessions, and no early ACK, wrong byte or second payment. Keep-alive terminals were lost only in a cut of the link.
  Eight waits of 3 to 6 s in the last run came after such cuts; the one that I traced was A3's slow repair.
- An upload that had met a slow commit, and was paused when the table was lost, went on at once (`paused_upload_loses_table.py`). So I did not find W3 without a restart.

## Leads
- A13 needs only a delay of over 20 ms between the filter and the socket. NFQUEUE, or softirqs deferred on a busy 6.1 host, may give that with no shaper. If later input has raised
  `received`, the doubled commit should pass, and the terminal would then get a wrong reply and an early ACK. I did not stage either.
- Each batch of a resume that has one unreachable peer blocks the worker for 20 ms or more, three times over and then every round. A few such peers among 60,000 may double the recovery.
- A1 should also cost a peer without timestamps up to 60 s whenever its new ISN is lower.
- A4 should need no clamp on an IPv4 link whose MTU is below 1,260.
- Sequence wrap, IPv6 outbound sessions and the full 60,000 sessions were not tried.
