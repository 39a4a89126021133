# The independent check

The drill and the other tests were written beside the product, so they share its blind spots. This
check was written from the four promises, the README and `docs/` alone. The source was opened only to
locate a finding. Of the other tests' code it uses only the harness's namespaces and processes.

```sh
make
tests/audit/run              # every trial with a fresh seed, several at a time; see --help
AUDIT_OTHER_BUILD=DIR tests/audit/run  # and an upgrade under load from the version that was built in DIR
ctest --test-dir build -R '^audit\.'   # fixed seeds, single claims, and each finding
```

A seed fixes the terminals, their settings and the order of faults. It does not fix the timing.
`audit/trace.py` judges a kept run again, or prints one terminal's segments among the faults.

## How it looks

Three records are made apart from each other, and compared afterwards.

| Record | Made by | Has |
|---|---|---|
| Terminals | `terminals.py`, on Linux sockets | Each reply's number and CRC, every byte of its body, and how the session ended |
| Wire | `recorder.py`, in the router, ahead of any loss | Each segment's header and the kernel's time. A missed packet fails the run |
| Disk | `disk.cpp`, preloaded into the gateway | Each session's offsets, store and batch at each successful `fdatasync`, parsed by `store-format.md` |

Asking the shim what was committed would check it against itself, hence the disk record. That also
makes promise 1 stricter: an ACK must follow the sync, not just the library call. To show that the
check can fail, `test_audit.py` runs it on `--plain`, where it reports early ACKs and resets. Run once
on each of the drill's three flawed gateways, it found 1,926 early ACKs in the one that commits early, and
wrong bytes in 14 and 185 sessions of those that remake output and repeat input.

Besides `holdfast-gateway` it runs three gateways of its own, written from the manual and the headers:
a Python handler, a C handler with the same state, and a loop on streams and SQLite that rolls back a tenth
of its transactions. The handlers pause, set timers, answer from another session's callback, close
first, dial upstreams and log their records. The loop on streams can greet and push, and so does the
drill's application, which also relays to an upstream that logs each payment.
[Stale stores](drill-stale-stores.md) says why, and what that finds in 0.2.0.

A payment switch on steps is written three times, in Python, in Java and as a Netty pipeline. All share
their rows, so each takes over from the others. Their threads race for rows, and one step in fifty is rolled
back. Inside TLS, terminals and the upstream use OpenSSL, with both versions, and the record counts TCP's bytes.

Terminals have eighteen habits, in shares that the seed sets: idle, chatty, urgent data, asking for
Multipath TCP or Fast Open, 1-byte writes, pipelined, 1 MiB frames, 6 MiB replies, bulk both ways,
stopped readers, the smallest buffers that Linux allows, half-close after one request, corked, a paced
trickle, BBR uploads, a clamped window, never a byte, and churn on one port. Churn ends by close,
half-close, abort, vanishing without a word, half a frame or a malformed header. Half use IPv6. A third
ask for ECN, a third have no TCP options, and a third have a random set. A fifth have a small MSS.
The trials from `prompt` on add eight more: ping-pong, 120 requests and a FIN at once, an MSS of 88, a
256 MiB buffer, delayed handshake ACKs, 25 s without reading, a FIN right after the handshake, and
redialling from one port without a word.

Each part's faults run in a thread of their own, so they come alone and together.

| Trial | Faults |
|---|---|
| `impatient` | Gateway (kill, kill while recovering, 19 s outage, parent or worker killed, freeze, take-over, upgrade, other worker count), daemon (kill, kill while starting, freeze, resize, flushed firewall), disk (slow, stalled, full, failing sync, torn write). Terminals have `tcp_retries2=5` and a 3 s keep-alive |
| `links` | The same with default timers and no long outage, plus loss of 1 to 20%, blackouts either way, a 10 Mbit/s bottleneck, a smaller path MTU, a new `eth0`, and a daemon killed while it swaps hooks |
| `table` | Those, plus `drop-state` with the gateway alive or dead, and a reboot |
| `harm` | An old store, flipped bits, a deleted store, with daemon and link faults |
| `ruin` | Those, with the table lost as well |
| `restless` | Impatient terminals while the table is lost again and again, with the gateway alive or dead, a daemon whose hook changes are slow, and an operator's commands |
| `far` | Lost tables, reboots and 15 s outages at round trips of up to 600 ms, with packets reordered, doubled and corrupted. Light habits only |
| `records` | Flipped bits in the version records, reboots that lose them, and a full `state_dir` |
| `switch` | The application that greets, pushes and relays, amid faults that destroy nothing |
| `stale-switch`, `stale-streams`, `back-end` | That application, the loop on streams and the Python handler, with stores that are rolled back or forked |
| `sealed` | An encrypted store, with faults of gateway, daemon and disk, and those of `harm` |
| `late` | The gateway returns within 0.15 s of the end of the hold time, with and without the table |
| `versions` | The daemon changes layout under load |
| `dialers` | Mostly short sessions, on a host with SYN cookies always on, small buffers, offloads that change and a link that flaps |
| `prompt` | One gateway fault at a time, with 4 s of calm after each, in which no terminal may wait 3 s. An IPv4 listener on two addresses, without SACK |
| `standby` | A standby is always there, through daemon, table, disk and link faults. It is killed, or frozen when needed, or succeeds just as the table is lost. Four host addresses |
| `handlers` | The Python and C handlers replace each other, with 18 upstreams for each store, amid all kinds of fault |
| `streams` | The loop on streams, with lost tables, reboots and failing syncs |
| `backups` | The same loop, with its database put back from a backup, with and without the table |
| `rewired` | `eth0` is made anew, and the daemon killed before, between or after its two hooks, while sessions are rebuilt |
| `bypass` | Hooks are detached by force, which may only stall. Or hooks, ruleset and daemon all go |
| `patient` | A hold time of a day, outages of 62 to 80 s, partitions of up to 25 s, IPv6 alone |
| `walled` | Strict connection tracking on the router, the manual's firewall on the host, which sends with BBR |
| `crowded` | A table that tombstones keep full, and that is lost and moved |
| `operated` | A canary that comes and goes, `reset --peer`, and dry runs. The host has no timestamps |
| `forgetful` | The table is lost again and again under a switch that never dies |
| `rivals`, `rival-switches`, `rival-steps` | Three gateways want the stores. Any of their processes is killed, stopped, frozen or taken over, up to 20 times in a row. In the first, no terminal may then wait 3 s. The last has all three switches on steps, inside TLS with client certificates |
| `rollback` | A release that fails for every stored session, and the last one standing by |
| `steps`, `java`, `stale-steps` | The switches on steps, amid faults of every part, and with old and forked stores |
| `tls`, `stale-tls` | The same for the reference gateway inside TLS. The store's key is changed too |
| `stale-standby` | The store is put back, by name or in place, under a standby that has followed it further |
| `full-disk`, `full-steps` | The store's file system really fills up, through kills and failovers |
| `paced` | 900 terminals with quick keep-alives share one link of 9 Mbit/s. Each second fault comes within 1 s of a return |
| `stacks` | Five terminals each on lwIP, libslirp and gVisor, behind NATs. No link faults: see finding 41 |
| `linux-6.1`, `linux-6.12` | The switch with 45 terminals and faults of every part, on Debian's kernels under emulation |
| `release` | With `AUDIT_OTHER_BUILD` only. All starts on that build, and is upgraded by the manual's step. Kills, lost tables and take-overs follow |

In every trial a program that dies of anything but the trial's own signals is a finding, and so is a
reset that is recorded twice, and a session that the daemon still lists 90 s after its close, unless a
fault took its last FIN in the last 120 s.

## What may end a session

`excuses.py` has every way. Each names one fault of the schedule, and a run counts each. Anything else
is a finding, and so is every wrong byte, early ACK and unfinished session. The daemon's own reason for a
reset is printed and never believed. A budget is what one fault may cost, as a share of the terminals.
It can pass 1 because some terminals come and go.

| End | Only if | Budget |
|---|---|---|
| Reset | The host rebooted without its version records | 1.2 |
| Reset | Its store was deleted, or rolled back over an entry of its own, or replaced by a fork's other branch | 1.2 |
| Reset | A batch with an entry of its own was damaged, or two in a row of its store, or one of a relay's store | 1.2 |
| Reset | Its payment was under way to an upstream that was reset for a rollback or for damage. The switch does this itself | 1.2 |
| Reset | Bits of the version records were flipped | One for each bit |
| Reset | The table was lost between its handshake and its first sync, and the application was dead or frozen, or the host uses SYN cookies, or an earlier session had its addresses | 0.5, or the share of the terminals that come and go if that is more |
| Reset | Its process ended before the end of its TLS handshake was synced | 1.2 |
| Reset | It is a Multipath socket that had every byte and the FIN, and the table was lost after the close and before the last ACK arrived | 0.02 |
| Reset | No gateway came within the hold time, and that time has passed | 1.2 |
| Reset | Hooks and ruleset were removed while no daemon ran. The wire is not judged meanwhile | 1.5 |
| Reset | The operator named it | 0.5 |
| Reset | The table is small, the wire shows enough sessions and tombstones to fill it, and it has no stored ticket, ACK or reply | 0.5 for each second. Two runs used about 0.23 |
| Any, but a wrong byte or a hang | It opened outside a canary | 2 |
| Time-out | Its last segment came while the table was lost and neither daemon nor gateway ran | 1 |
| Time-out | It was lost as above, each of its RSTs met a link fault, and it sent nothing more | 0.2 |
| Failed connect | Every SYN met an outage or a bad link | 2 |
| Refused connect | No session could be held, and no gateway has listened since | None, as it counts attempts |
| Failed connect | The wire shows that its SYN crossed the bare SYN that looks for a peer with no record. See finding 31 | 0.1 |

A terminal that has sent a malformed header has asked for its reset, and needs no excuse.

A loss excuses nothing once the session has been acknowledged for newer input. Its RST must be on the wire
within the hold time and 5 s. A lost table, a reload or a daemon's return starts that time again. Where
neither a record nor a store names the peer, no later segment of the peer's may go unanswered.

## What is promised, and how it is checked

"Trials" is the comparison above, and "claims" is `test_claims.py`, `test_host_claims.py` and
`test_limits.py`. A path names the product's own tests, where only they check an item; they were matched
by name, not read.

| | Where | Promise | Check |
|---|---|---|---|
| 1 | Promise 1 | No ACK for an uncommitted byte or FIN, in any segment | Trials: each ACK field against the disk record at that instant |
| 2 | | No SACK block | Trials: wire |
| 3 | | A lost hook or ruleset only stalls. If both go while no daemon runs, the sessions are reset | Trial `bypass`; `test_findings.py`. A program put ahead: `daemon/test_hooks.py` |
| 4 | Promise 2 | One exact stream each way | Trials: terminals |
| 5 | | Also with packets reordered, doubled or corrupted | Trial `far` |
| 6 | | Also past 2^31 and 2^32 | Claims, for output. `wire/test_wrap.py` for input |
| 7 | Promise 3 | No RST, FIN or handshake within 20 s | Trials: terminals, and the wire for every session |
| 8 | | Every segment is answered, with or without the daemon, and for a frozen owner or stalled disk | Trial `impatient`, by its terminals' survival |
| 9 | | The answer shuts the window | `test_findings.py`, as the terminal sees it |
| 10 | | An impatient peer survives a lost table unless daemon and application are down too | Trial `restless`; `drill/test_main_job.py` |
| 11 | | Sessions in the handshake or accept queue survive; SYNs are dropped, not refused | Trials: churn |
| 12 | | Also with SYN cookies | Trial `dialers` |
| 13 | | Exception 1 | `wire/test_outage.py` |
| 14 | Promise 4 | Never a wrong offset | Trials `harm`, `ruin` |
| 15 | | Only the sessions whose state was lost are reset | Trials: the excuses |
| 16 | | An explicit reset, by the hold time, also after a lost table. No hold ends while the daemon is away | Trials: the deadline. Claims |
| 17 | | A return at the deadline resumes or resets, and nothing hangs | Trial `late` |
| 18 | | A store exactly 2^32 bytes old is refused | The server layer's own tests |
| 19 | | A store is judged as it was loaded. An old or forked one is refused, whatever its offsets, and nothing is paid twice | Trials `stale-switch`, `stale-streams`; `drill/test_stale_stores.py` |
| 20 | | A damaged version record costs its own session at most. A reboot resets all, promptly | Trial `records`; `drill/test_stale_stores.py` |
| 21 | Main job | Resume times at 60,000 and 250,000 sessions, and every figure in the docs | The drill and `bench/`. Here only the 3 s bound, at a few hundred sessions: trial `prompt` |
| 22 | Architecture | No ECN, Fast Open or Multipath TCP is agreed; urgent data is in line | Trials |
| 23 | | Nor TCP-MD5 | Claims. TCP-AO: **nobody**, as this kernel lacks it |
| 24 | | The daemon may die, freeze or be replaced; traffic, accepts and commits go on | Trials, claims |
| 25 | | It may die while it moves the table | Trials `links`, `table`, `dialers` |
| 26 | | A lost table costs no session that has a version, with the owner alive or dead | Trials |
| 27 | | A rebooted terminal may reuse its port | Trials: churn |
| 28 | | Committed input leaves the kernel's memory | Claims: every map of the daemon's |
| 29 | | A full input copy costs only time | Trials: a copy of 1 MiB |
| 30 | | A SYN flood takes no session's place; ordinary sockets are left alone | `wire/test_handshake.py`, `daemon/test_rollout.py` |
| 31 | Peers | Any offloads, and a link that goes down | Trial `dialers` |
| 32 | | lwIP, libslirp and gVisor; the models of Windows and small stacks | Trial `stacks`; `peers/` |
| 33 | | Firewalls; other devices, NAT, fragments; the oldest kernel | Trials `walled`, `linux-6.1`, `linux-6.12`; `wire/`, `qemu/` |
| 34 | | Real Windows, a physical card, a suspended host | **Nobody** |
| 35 | Standards | The listed departures, and no others | `protocol/standards_test.cpp`, for some |
| 37 | Server | Partial messages are saved; a peer that does not read waits; half-close | Trials |
| 38 | | A malformed header resets that session alone | Trials |
| 39 | | Standby, take-over and its fence, another worker count, a dead worker | Trials, and `standby` |
| 40 | | A full, stalled or failing disk loses nothing; a torn tail is cut | Trials. A failed sync keeps its data in the page cache here |
| 41 | | A second gateway is refused; a dry run changes nothing | Claims; trial `operated` |
| 42 | | Files are private, and used bytes are erased, also after a kill or take-over | Claims (20 s allowed) |
| 43 | | A reply of gigabytes streams | Claims. `server/test_gateway.py` for its memory |
| 44 | | The limits on state, record, output and unconsumed input | Claims |
| 45 | | A record reader, `on_start` or a posted task that throws loses nothing | Claims |
| 46 | | Timers, pauses, `on_drain`, upstreams; each record once and in order | Trial `handlers`. The backlog, and callbacks that throw or crash: `server/test_features.py` |
| 47 | Configuration | A reload loses no session; a bad file is refused; a full table refuses and evicts nobody; drain; a long hold time | Claims; trials `crowded`, `patient` |
| 48 | | Another `mark`; a moved `state_dir` | Claims |
| 49 | | An interface in use cannot be taken out; window scaling is lent to a resume | Claims |
| 50 | | The limits on services, upstreams, canary subnets and a service's owners | Claims |
| 51 | | The limits on all owners and a user's control connections | Claims. VRF members: **nobody**, as this kernel lacks them |
| 52 | | Canary; users and permissions, bad control messages | Trial `operated`; `daemon/test_security.py` |
| 53 | Commands | `hold`, `detach`, `drop-state`, `resets` outliving the daemon, the states in `sessions` | Claims |
| 54 | | `status`, `sessions`, `resets`, `hold` and `check` harm nothing under load | Trials `restless`, `dialers` |
| 55 | | `reset` ends only what it names; `watch`, the output of `check`, metrics and alerts | Trial `operated`; `daemon/test_commands.py`, `test_metrics.py` |
| 56 | Operations | An upgrade or downgrade, of daemon, gateway or layout, loses no session | Trials `versions`, `release` |
| 57 | | Packages, units, the firewall rules, the first move, rollback | `package/`, `qemu/test_systemd.py` |
| 58 | API, integrating | Streams, `roll_back()`, C and Python; a restored backup is reset | Trials `streams`, `backups`, `handlers`. Bare sessions, threads, forks, the examples: `client/`, `examples/`, and never under random faults |
| 59 | Formats | A batch and a ticket are as documented | Trials: the disk record is parsed by them |
| 60 | Drill | Its checkers can fail | `drill/test_checkers.py` |
| 61 | Promise 1 | A resume's input offset is a commit, and a close commits the FIN to come | Trials `handlers`, `streams`: one byte past the disk record, if the wire shows that it is a FIN |
| 62 | Server | A back end that ignores known numbers drops no new record and gets none twice, whatever was restored | Trial `back-end` |
| 63 | Operations | A loaded 0.2.0 host upgrades with no session lost | Trial `release` |
| 64 | Server | An encrypted store survives what a plain one does | Trial `sealed`. That its files are unreadable: the store's own tests |
| 65 | | `waiting_order()`, and Python's `take_carried_input()` and `Stream.waiting()` | `client/session_test.cpp`, `python/test_client.py` |
| 66 | | A timer survives restarts | The drill's terminals wait for one more push |
| 67 | | A reset is recorded once | Trials: the history has no session twice in one table |
| 68 | | Released records stay released; a late takeover leaves an owner; a child in a new process namespace is a child | `store/records_test.cpp`, `client/test_owner.py`, `client/concurrency_test.cpp` |
| 69 | | With SACK, uploads go on under loss; a reload that took effect says so | Trial `links`; `wire/test_holes.py`, `daemon/test_failing_kernel.py` |
| 70 | | A keep-alive's garbage byte is never input | The protocol's own tests. No terminal here sends such a byte |
| 71 | Configuration | A new interface is covered, and nothing passes one that is not, even after a flush while a daemon lives | Trials `links`, `patient`, `streams`, `rewired`, `bypass`; `test_findings.py` |
| 72 | | Routed traffic is untouched; a new `user` fences the old; a stranger on the port gets no session | `wire/test_bystanders.py`, `daemon/test_security.py` |
| 73 | | The exact counts of wake-ups, repeated SYN-ACKs and `max_handshakes` | **Nobody** here; `wire/test_outage.py` and `test_handshake.py` show that each is at work |
| 74 | Operations | A filter that cannot load leaves the old one; a gateway outlives `detach` | `daemon/test_upgrade.py`, `test_rollout.py` |
| 75 | API | Each error has its cause, and each call its behaviour without the daemon | `client/misuse_test.cpp`, `client/test_owner.py`. The waits of 5 s, 1 s and 20 ms are not timed |
| 76 | Server | A taken port, the descriptor limit, and a store of another version or with no identity | `server/test_crashes.py`, `test_gateway.py`, `store/damage_test.cpp` |
| 77 | Integrating | The shim keeps no payload on disk; the page's commands do what it says | `daemon/test_security.py`, `examples/test_manual.py` |
| 78 | Steps | A step is atomic, and one that is not committed comes again. Of the steps that race for a row, one commits | Trials `steps`, `java`, `rival-steps`: each stream's CRC is kept in rows, and the upstream gets each payment once and in order |
| 79 | | An acknowledged message gets its step, even if its terminal has left. A closed step follows | The same: the wire's ACKs against the upstream's log |
| 80 | | A message that was sent is acknowledged, or the closed step lists it | The same: the terminal's ACKs against what each closed step listed |
| 81 | | `per_connection` above 1, `age()`, `number()`, a step that crashes its process, a damaged row | `steps/`, and never under random faults |
| 82 | Java | Steps and Netty keep those promises, and take over from each other and from Python | Trials `java`, `rival-steps`, with `-Xcheck:jni` |
| 83 | TLS | Sessions survive in both versions and roles. Only an unfinished handshake is reset. `close_notify` precedes the FIN | Trials `tls`, `stale-tls`, `rival-steps` |
| 84 | | No nonce is used twice | The same: segments that start at one sequence number begin with the same 16 bytes. `tls/test_nonces.py` is more thorough |
| 85 | | Key updates, and Streams inside TLS | `tls/`, and never under random faults |
| 86 | Standby | One process at a time has a store, and some process gets it, whichever are frozen or killed | The `rival` trials, `stale-standby`. A core dump: the server layer's own tests |
| 87 | | A bad release costs nothing that a rollback cannot save | Trial `rollback` |
| 88 | Pacing | No queued session is lost or forgotten, whatever fails meanwhile | Trial `paced`, and any other in which 256 terminals wait. Each run counts its paced recoveries |
| 89 | Commit page | A commit that goes with its reply keeps promise 1 | Every trial on the server layer, by item 1 |

## Findings in steps, Java, TLS, the standby and pacing

The newest code was expected to be the weakest. But the rival gateways, steps, TLS, the commit page and the
full disk showed nothing. Most findings were where two older mechanisms meet.

| | What was seen | Cause | State |
|---|---|---|---|
| 37 | Every stored session of a Netty switch was reset at its first restart: 1,868 in one trial | The handler set its state in `channelActive`, as the manual advises. A rebuilt pipeline ran that in a step with no connection, where it threw | Fixed: that step has the session's connection and state |
| 38 | Two half-closed sessions on Streams were reset as `eth0` was made anew. With only that fault, 13 to 23 in 30 s | After its input has ended, a Stream asked `SO_ERROR` whether the socket had failed. That also gives soft errors, so one ICMP message was enough | Fixed: it asks `poll()`. ICMP errors are now a fault of their own |
| 39 | A terminal that redialled from its port in an outage was refused, or never answered | The kernel's refusal went to the entry that the earlier session had left, and not to the code that stands in for the listener | Fixed |
| 40 | A session that had closed was held again two minutes later. Seen in three trials of one run | It closed during a hand-over. The successor heard that from the table and deleted it, but left its version record open, so each new table brought it back. This is probably also the cause that finding 34 lacked | Fixed |
| 41 | lwIP aborted on its own assertion, "persist ticking with empty send buffer": 2 of 8, at a return during 20% loss | It stops its persist timer only when an open window lets it send. If that window update is lost, the ACK that follows empties its queue with the timer running | A variant that needed no loss is fixed. With loss it is **not**, and `docs/peers.md` lists it. Holding the ACK until the window is confirmed would cost every such terminal a round trip |
| 42 | 26 established sessions were reset 12 s after a return, on a wide link | Linux counts each send that the pacer refuses as an unanswered window probe, and gives up after 8 s. It was found at the same time by the pacer's own trials | Fixed |
| 43 | A fenced owner's `accept()` threw `EINVAL` | The daemon had closed its listener, and it had not yet read that it was fenced | Fixed |
| 44 | The assertion of 41 with no link fault: 3 of 5 | lwIP had taken a zero window from a SEQ past our output. The table was lost, and the gateway returned before its next probe. The new table reopened from SND.NXT, which lwIP ignored | Calling `pass_lost_wl1()` in `announce()` cures it. It has since been fixed |
| 45 | The same again, with that cure: 1 of 5 | After a stalled disk, a restart and a lost table, the new socket's reply carried the new ACK with a zero window | **Open** |
| 46 | Two corked terminals had no reply for 208 s, at a hold time of a day | Their RTO was 90 s, and the cork's timer runs on it. Each of our repeated ACKs restarted that timer, which had 57 s left when the trial gave up | **Open**. The repeats are what saves a stack that never probes |

Three things are allowed by the promises, and were new to the manual:

- A connection that has waited 3 s for a frozen application is held, and gets a new socket when that wakes.
  If the table is lost in between, it has neither socket nor version, and is reset. I first took this for a
  race in the claim, and 150 thaws at the wrong moment showed nothing. A thaw within 90 ms of the refill, after
  a freeze of 6 s, showed it in seven trials of eight.
- A Linux terminal that leaves `TCP_CORK` on and has no timestamps waited up to about 120 s. In the one trace
  that I read, the window was open and it kept its last partial segment back. Finding 46 is the same, only longer.
- Input that was lost with the table comes again only on the terminal's own timer, which had reached 55 s in the
  trace that I read. The longest such wait was 280 s.

### Whole runs

A run has 45 trials, with an upgrade from 0.2.0 and both of Debian's kernels. With 17 at a time it takes 11 to 12
minutes and about ten cores, for some 310,000 sessions, 2,200 faults and over 500,000 payments.

**The goal of two clean runs was missed.** The rules were frozen at 29c5334, and the last three runs had those rules. None
of the three showed a wrong byte, an early ACK or a payment that was posted twice.

| Code | Seed | Clean | The others |
|---|---|---|---|
| Before 37, 39, 40 and 42 were fixed | 391760 | 33 | Those findings, and two rules that were wrong |
| With those fixed | 42942 | 42 | One rule, and the guests' early start |
| 38cc19d, which lacked the fix of 37 | 429777 | 40 | 37 and 43, and two rules |
| 29c5334 | 122317 | 43 | 44. In `steps` a standby outlived the simulated reboot and kept the store, which was the rig's fault |
| That, with the cure of 44 and the reboot corrected | 584352 | 44 | 46 |
| The same | 92557 | 43 | 45. In `tls` the rig killed a standby that had a store and noted no fault, so one unfinished handshake had no excuse |

### The excuses, judged again

Each was compared with the promises' own words. The budget for sessions without a version had been raised by
the product's author. It stays: promise 4 names that case, the evidence is per session, and every terminal that
dials during an outage is in it. But a budget that high bounds little, so the evidence was made stricter.

| Rule | Fault | Now |
|---|---|---|
| A lost table excuses any session that has no version | Too wide to check the manual, which says that a running application saves those | Only in the cases in the table above. My first version asked for a dead application, and trials refuted it three times |
| A link fault at a session's first RST excuses its time-out | Too wide, as the RST is repeated | Each of its RSTs must have met one |
| After a reboot or a damaged record, a silent peer need not be reset | Too wide: its stored ticket names it | Only if it was never stored |
| Any reset connect is excused for a hold time after a lost table | Too wide | Only if the host sent it a bare SYN |
| A connect that times out is judged by its last unanswered segments | A stray ACK of an earlier session hid its SYNs | By all of its SYNs |
| A port may refuse for 3 s after a reboot, twice for each terminal | Too narrow: a stalled disk delays the listener, and terminals redial three times a second. Refusals also used up the budget of a bypass | Until the first SYN-ACK to anyone, while the gateway is down or stalled, with no budget |
| A late return excuses only sessions from before the outage | Too narrow, now that connections open during one | Each has a hold time of its own |
| A TLS handshake that takes 30 s may be reset | Mine, and too wide: it hid the real excuse of 19 sessions | Removed |
| A rollback excuses only sessions that had changed since the copy | Too narrow for a switch, which resets a terminal whose payment went to a lost upstream | The row in the table above |
| A restore may take undelivered records only of a session that it resets | Too narrow: also of one that ended just then | Within 1 s of the restore |
| Faults begin 3 s after the terminals are started | Under emulation no terminal was running yet, so the port rightly refused | They begin 3 s after the terminals run |
| A RST always counts until the terminal has seen the end | A Multipath socket reports the end only after the last ACK | The row in the table above |

## Findings since the version records

The new protocol core, store and host path each passed their own tests and the simulation before these
runs. None showed a wrong byte at a terminal, an early ACK or a repeat at the upstream.

| | What was seen | Cause | State |
|---|---|---|---|
| 31 | A terminal that redialled from the same port was reset in `connect()`, again and again | A tombstone probed for the peer's position with a bare SYN. A peer in SYN-SENT takes that for a simultaneous open, and the tombstone then reset it. The simulation's peer never redials | The probe has an ACK wherever a record gives one, and no reset is sent for a session that its peer ended. With no record the bare SYN stays, after a third of the hold time or a reboot. It cost 17 connects in one trial with reboots |
| 32 | The back end got 29 payments twice, under new numbers | A fork's other branch came back. Its sessions were refused, but the records of its last batch, which was never confirmed, were still delivered. The replica had handled the same requests meanwhile | Such records are marked as damaged |
| 33 | IPv6 sessions were reset by `nft flush ruleset`, and logged as `reset_by_peer` | The filter made a segment while its routing rules were gone or being put back | Fixed |
| 34 | A hang with no end, in one of 1,811 sessions of trial `backups` | A refill revived the record of a session that had closed on the wire. The terminal had redialled from that port, and the new connection had no record yet. Its segments fitted nothing, so each got an ACK with the old session's numbers | Fixed: such a segment draws a RST |
| 35 | A sound session of a `Stream` was reset, about once in 3,000 closes | `TCP_INFO` reads the state before it locks the socket. So its byte count could include a FIN that its state did not show, and the `Stream` took that for a byte read behind its back | Fixed: a second reading must agree about the FIN |
| 36 | Two connects timed out in trial `dialers`, whose host always uses SYN cookies | Each redialled the port of an aborted session whose tombstone had been refilled. Such a tombstone has no socket, and neither has a cookie's SYN-ACK, so the filter took the one for the other's and dropped it as stale | Fixed: a SYN without a socket never belongs to a tombstone |

Tests for 32 to 35 are in `test_audit.py` and `test_findings.py`, and that for 36 in `wire/test_handshake.py`. Finding 33 showed as one session in
about 60 trials. The daemon's log put the reset 7 ms after a flush, and flushing five times a second then
gave two in one short run. My first test for 34 passed, because the daemon heard of the close and ended the
record in time. The test now keeps the daemon away. Why it had not ended the record in the trial is not known.

Those trials had 150 to 240 terminals and 40 to 60 s of faults, on a very busy machine.
After the last fix, `streams`, `backups`, `stale-streams`, `crowded` and `dialers` were clean with seed 626884.
Finding 36 came with seed 42374.

The check was wrong in three ways. It took a session that was refused for a fork's unsynced batch to be
unharmed, since nothing notes such a batch. It did not know that a daemon's return extends each hold, which
the manual now says. And a relay resets the terminals that wait for a lost upstream.

The rest of this page is the record up to 0.2.0, whose witness, marks and proofs are gone.

## Findings up to 0.2.0

No run showed a wrong byte, and none showed early output or an early ACK for data of a protected session while
the filter was attached. Findings 26 and 27 came from tests written while reviewing, not from a trial.
The fixed findings are tests in `test_findings.py`, each seen to fail before its fix and pass
after it, unless the table says otherwise.

| | What the terminal saw | Cause | State |
|---|---|---|---|
| 1 | With the smallest buffers, a hang after a lost table | The new socket sent acknowledged bytes again, in a segment larger than the peer's whole window. Linux then never opened that window again | Fixed |
| 2 | A reset, or silence, after connecting during a resize | The handshake was noted in the old table after it had been copied | Fixed |
| 3 | A keep-alive time-out during a resize | Nothing was answered while the table moved, which took up to 7.9 s on the busy machine | Fixed in two steps: the first left the gap between an interface's two hooks |
| 4 | `output_missing` with a sound store | After two lost tables, a FIN that was never sent counted as a byte of output | Fixed |
| 5 | No reply to a request that ends in urgent data, with no fault at all | A read stops short at the urgent mark, and the server took that for an empty socket | Fixed |
| 6 | No RST at the end of the hold time, after `eth0` was made anew | The RST went to the old interface's index | Fixed |
| 7 | `unproven`, after reconnecting from the same port just before a crash and a lost table | Both tickets were stored. The older took the addresses, and the newer was never resumed | Fixed |
| 8 | `unproven`, though it answered every probe and no outage passed 20 s | Its timer had backed off past the hold time. It retried 61 s apart | Fixed |
| 9 | A RST for its first bytes, after connecting as a slowed resize began | The listener died while the hooks were being swapped | Fixed; `daemon/test_moves.py` |
| 10 | A time-out, for an idle terminal with keep-alives, after two lost tables | Each keep-alive doubled the lead, and the next table started below it, so the terminal ignored every zero window | Fixed |
| 11 | A time-out with the gateway alive, when the daemon's hook changes are slow | Owners restore a lost table only once the old programs are detached, and nothing is answered until then | Fixed |
| 12 | A stall of over 190 s with everything up | As 10, but the last window that it had taken was shut | Fixed with 10, whose test it shares |
| 13 | A time-out up to 50 s after a table was lost under a live gateway | The restored entry opens the window, although the terminal is on its last retry with input that nobody has | Fixed |
| 14 | No daemon after an upgrade, and so no resume | The new layout had fewer small chunks for the same `input_copy_mib`, and held sessions had filled the old | Fixed. Only trial `versions` with the older build shows it |
| 15 | With the smallest buffers, a hang with no end after repeated lost tables | One table shut the window with SEQ at the terminal's right edge. Later tables go no further than one short of it, so the terminal ignores every window that they open | Fixed; `protocol/rebuild_test.cpp`. Not seen in the one run since. No test repeats it on a real kernel |
| 16 | `unproven`, as in 8, after the witness had been deleted and torn | Its last two retries were 33 s apart, so the next was due after the hold time. Only a session that the witness knows may outwait that | **Not changed**, and now allowed |
| 17 | Nothing: found by reading, and not run | The fix of 15 moved the fields of `Detail::Link` and kept the calls' version. Across that upgrade, adoption takes an unproved session for a proved one, and an older library's window for zero | Fixed: the fields are back in place. `ProtocolSample.Call` failed on it too |
| 18 | A hang with no end, in 7 of 15,812 sessions of trial `handlers` | After a restart a timer ran while stored output, long since acknowledged, filled the room. No `on_drain` followed | Fixed; `test_limits.py` |
| 19 | Nothing | `serve()` exits if its only worker's `on_start` throws. The manual said that the worker is restarted | The manual was corrected |
| 20 | An ACK for its FIN, which nobody had committed | A handler had closed first. Data sent then draws a reset, as it should | Promise 1 now says that closing commits that FIN |
| 21 | `filter_bypassed`, though nobody had touched a hook | The daemon died between the two hooks of a new interface, and the next took the missing one for a bypass | Fixed |
| 22 | `unproven`, with no probe in the whole hold time | After `eth0` was made anew, probes went to the old interface unless the socket had output to send | Fixed |
| 23 | Early ACKs, SACK blocks and a splice's SYN, until its reset | An egress hook was detached by force. The manual listed that under promise 1 as kept | Now a known gap |
| 24 | A stall of over 160 s, for two terminals without timestamps whose timers stood at 120 s | After `eth0` was made anew, the ACK of a commit with no reply went to the old interface, until the peer's next retransmission | Fixed, but for about a second after the route appears |
| 25 | An ACK before the commit, on 3 new connections of 2,347 in trial `streams` | They opened unprotected. Each redialled an address pair for which the host, having closed first, had a TIME-WAIT socket, after a lost table. Its SYN came on a new `eth0` before the filter did, and the kernel repeated its SYN-ACK before the peer its SYN. The nftables rule reads the socket's mark, and a TIME-WAIT socket shows none | Fixed: on an interface that is neither covered nor ignored, a SYN passes only to an ordinary socket |
| 26 | The same, with the ingress hook detached by force in place of a new interface | The fix of 25 left out interfaces that the firewall takes to be covered, and a young table let any SYN-ACK out. With the table intact, the session was protected | Fixed: such a SYN-ACK goes out as a probe |
| 27 | Nothing | The host took 4,091 owners, not 4,096, as the daemon's own five sockets were in the same map. The next got `try_again`, not `table_full` | Fixed; `test_limits.py` |
| 28 | 99 ACKs before the commit on 8 connections, 5 of which had opened unprotected, and 4 resets with no record | `nft flush ruleset` came while the daemon was covering a new `eth0`. For 0.27 s there was neither filter nor firewall, and the daemon never knew | Fixed: a table that no flush touches has a copy of the guards. With no daemon it is a known gap |
| 29 | With the smallest buffers, every byte in order, but at 114 bytes in 1.4 s for the last 170 s | A rebuilt socket's segments were 512 bytes, not 576, and the terminal's window stuck below that | **Not changed**; listed in `docs/peers.md`. It has no test |
| 30 | 127 connects refused, not dropped | The ingress hook was detached while the gateway was down. With no socket, the SYN shows the firewall no mark, and the kernel's RST passed the egress hook | Fixed: the egress hook swallows that RST |

In 16 the terminal had 300 bytes in flight. Its last retry came while the table was being dropped, and
it answered probes for the 60 s between the rebuild and the reset. With no witness, that is just how a
store that is 300 bytes stale looks, and promise 4 owes such a store its reset by the hold time. So a
sound session is lost, but only after two kinds of state were. The manual had said that losing the
witness resets nothing, and was corrected. That the tear hit this session's slot is inferred from the
time of the reset, as the files were not kept. Judged again, that trial has this one reset allowed, and
still reports the three hangs of 15. A power cut or a full `state_dir` is no such excuse.

In 29 the terminal had 576 bytes of room. Linux does not widen a window that is within one segment of its
room, so the 114 bytes that a short segment had left stayed. The host's kernel sends less than a segment
only on its persist timer. The new socket sizes its segments by the largest window that it has seen,
which was the catch-up step of 1,024 bytes. A smaller step was the obvious fix, and did not work: segments
were 288 bytes, and windows stuck at 80. These terminals, all with the smallest buffers and a 20 ms round
trip, got ten such windows in a row in 20 s of faults:

| Faults | Terminals |
|---|---|
| None, on the plain gateway | 0 of 150 |
| Kills | 0 of 150 |
| Kills with a lost table | 3 of 90 |
| The same, with a step of 576 bytes | 2 of 90, and 2 of 150 |

Not a broken promise, but worth knowing: after repeated table losses a terminal can wait 100 to 210 s for
a reply. One that waited 112 s was traced. Its input had been lost with a table, and both of its next
retransmissions came in a later table's first 2 s, when nothing counts. The third was due 55 s on.

One run under the sanitizers, after fix 1, had a terminal with tiny buffers hang in the short `table`
trial. Its trace was not examined. Three trials of 150 such terminals each did not repeat it.

## Where the check itself was wrong

| Rule | Fault | Now |
|---|---|---|
| Any session alive at a harm may be reset, and any may time out after 20 s | Too wide. One seed had 2,461 such resets; replayed with narrow rules it had 2,094, each with a cause of its own | The table above |
| A terminal that will send a malformed header may be reset whenever it has all its replies | Too wide: also before it sent one | Only after |
| A lost table excuses any session without a stored ticket | Too wide: the manual allows that only if its owner dies too, or with SYN cookies | As the manual |
| A loss excuses a reset at any later time; a late gateway excuses one at any time | Too wide | Not once outlived; not before the hold time |
| A RST in a session's last second is ignored | Too wide | Only after the terminal's own RST |
| A restart hides a crash, and a wait of any length passes | Not judged at all | Both are findings; waits in trial `prompt` only |
| `ENOTCONN` ends a Multipath stream, as its kernel can report a faultless close so | Could hide a last reset | It needs the host's FIN on the wire |
| The last sessions get 150 s | Too short: a forgotten terminal learns of its reset only at its next retransmission | The hold time, of 60 s at most, plus 130 s |
| A session has outlived a loss once newer input is on disk | Too narrow: recovery syncs the dead writer's last batch again | Once newer input is acknowledged |
| A connect may time out only over outages that a fault began | Too narrow: a gateway also exits on a failed sync, can be frozen before it listens, and cannot listen without a daemon | Those count too |
| The router in `walled` has default time-outs | It forgot closing connections and stranded six terminals, as it would with plain TCP | It keeps them for 600 s |
| After a durable close, one more byte may be acknowledged | Too wide | Only a FIN that the wire shows there |
| A freeze, or any fault that is using the daemon, excuses a SYN | Too wide | Only a freeze before the listener, and a daemon that is away |
| A SYN meets a listener as soon as a new interface is up, or a successor has started | Too narrow: the one must be covered first, and the other needs the daemon | Not before the next SYN-ACK to anyone, and 3 s at most after the interface or the daemon is there |
| A session that has not ended is hung, unless its store or ticket was harmed | Too narrow: it may be slow through its own window or cork, or have been aborted unheard | Three rows of the table above, each counted by name. If it was aborted unheard and times out, that is short of promise 4 |
| Every retry of a FIN comes within 90 s | Too short: one terminal's timer stood at 102 s | 120 s from a FIN that a fault took |

Still wider than their names:

- A connect may time out if each SYN met a bad link, however mild, or came within 3 s of an outage.
- A link fault is taken to have lost a RST if it was going on then, however mild, and whichever way.
- While only the ingress hook is detached, the link counts as bad.
- While an egress hook is detached, any refusal passes, as does the reset of any session that opened then.
- A slow session passes whatever made its window small, and in finding 29 the host's segments did.
- A reload to a 1 MiB copy may be refused, and nothing checks that it really was too small.
- With a small table any connection without a stored ticket may be reset, and nothing checks that the table was full.

A failed sync keeps its data in the page cache, so no trial loses unsynced writes of the store.
ctest runs only `impatient` and `links`, so only `tests/audit/run` loses the table at random.

## Results

Linux 7.3. A whole run has 110 s of faults in each trial. Partial runs had 150 to 900 terminals a trial
and 15 to 110 s, often on a busy machine.

| Commit | Trials and seed | Result |
|---|---|---|
| 82580bd | The first five: 818462, 961348 | Findings 1, 2 and 3 |
| 21ec441, b3ac13f | The same: 894028, 914831 | Findings 1, 2 and 4 |
| 8c840f2 | The same: 950020, 548970 | Findings 5 to 8 |
| a38b7fc | The same: 161593 | Findings 7, 8 and 9 |
| a33deea | The same: 415727 | Clean, with 42,435 sessions and 268 faults |
| 52c4244, 0a7b432 | `restless` 997883; `far` 6012 | Findings 10, 11 and 12; finding 8 |
| 9e271fd, d0d641e | `restless` 261487, 975175 | Findings 11 and 13 |
| ddd838d | `versions` 29184, from 5a9017e, with bulk habits | Finding 14 |
| 52c4244 to d0d641e | 27 other single trials | Clean |
| 8b62b04 | The first eleven: 462137 | Findings 15 and 16 in `witness`. One corked terminal in `far` had not finished after 190 s, with its own timer at 120 s |
| 0b30b82 | The same: 759496 | Clean, with 89,091 sessions and 578 faults |
| 781413a | The same: 25834 | Clean, with 97,945 sessions and 591 faults. 19 terminals were lost with the table and timed out unreset, which is short of promise 4 |
| 1a519c3 | `table`, `restless`, `dialers`, `ruin` 212806 | Clean |
| 78d545e | `prompt`, `standby`, `handlers`, `streams`, `patient`, `release` 238824; `crowded`, `operated` 29963 | Finding 18 |
| 8ebc69b, 7974935 | `walled`, `streams`, `crowded`, `operated`, `far`, `witness`, `late`, `harm` 620086; `handlers`, `streams` 43098 | Finding 20 |
| a4f607f | `release`, `standby`, `prompt`, `impatient`, `links`, `table`, `versions` 948516 | Findings 21 and 22 in `table` |
| 006f237 | `backups`, `bypass`, `handlers`, `restless`, `dialers` 880761 | Finding 23 |
| 6642d86 | `bypass`, `release` 422175; `rewired` 113501 | Clean |
| 6ddb64a | `release`, `restless`, `far`, `table`, `bypass`, `backups`, `witness` 554037 | Clean |
| 6ddb64a | `release`, `handlers`, `streams`, `standby`, `impatient`, `prompt`, `walled`, `dialers` 201274 | Two connects timed out in `streams`: the check's own mistake |
| f80c99d | `rewired`, `ruin`, `late`, `crowded`, `operated`, `links`, `versions` 488642 | One time-out in `ruin`, whose RST a blackout had taken: now an excuse |
| f80c99d | All, with `release`: 283279. It took 5.5 minutes at a load average of 50 to 60 | Finding 24 in `rewired`. 14 connects timed out in `far`; in the one that was traced every SYN had met a gateway that was down or waiting for its daemon |
| b19d138 | `far`, `table`, `restless`, `release`, `backups`, `handlers`, `witness` 552872 | Clean |
| b3ff8c9 | `rewired`, `links`, `streams`, `standby` 853942 | Clean |
| e4d30f9 | All, with `release`: 775098, in 5.5 minutes | **Finding 25** in `streams`. The other 22 were clean. 122,771 sessions and 1,025 faults. 11 terminals were lost with the table and timed out unreset, which is short of promise 4 |
| b26fcb5 | `table`, `restless`, `far`, `release`, `rewired`, `witness` 934265; `bypass` 159655, 618488 | Clean |
| 6663d2f | All, with `release`: 960509 | **Finding 28** in `patient`, and 29 in `far`. 36 connects timed out in `patient`: the check's own mistake. The other 21 were clean. 159,300 sessions and 1,188 faults; 28 timed out unreset |
| 5e8cbfa | All, with `release`: 41113 | **Finding 30** in `bypass`. 14 time-outs in `walled` and 3 unfinished sessions in `patient` and `far`: the check's own mistakes. The other 19 were clean. 148,853 sessions and 1,191 faults; 47 timed out unreset |
| 060992a | All, with `release`: 932350 | Clean, with 164,230 sessions and 1,229 faults; 34 timed out unreset. Finding 30 was still there, and this seed did not meet it |
| 060992a | All, with `release`: 961500 | 3 time-outs in `patient`: the check's own mistake. The other 22 were clean. 157,028 sessions and 1,217 faults; those 3 and 10 more timed out unreset |
| d045997 | All, with `release`: 377100 | One session left over in `streams`: the check's own mistake. The other 22 were clean. 165,842 sessions and 1,233 faults; 23 timed out unreset |
| 07fde18 | All, with `release`: 165707 | Clean, with 168,938 sessions and 1,228 faults; 45 timed out unreset |
| 07fde18 | All, with `release`: 996308 | Clean, with 160,508 sessions and 1,203 faults; 33 timed out unreset |

`release` always ran from 1a519c3. Those that timed out unreset had been lost with the table, and are the
known gap under promise 4. The last two runs came after the last fix and the last change to the rules.
Each of the five before them but one needed a rule corrected, so a new seed may well need another. Judged
again, those trials had only the findings named, and 29 is now counted, not reported. In the last two runs
a terminal waited up to 230 s for a reply.
