# The operator's tools, units, packages and alerts before 0.6.0

This is an independent test at ef6499bb, by a model that had not written them. It found eight bugs. None lost stored data or gave a terminal a wrong byte. One loses answers in plain use, and three can lose sessions.
Guests ran Linux 6.12 with the Debian packages, the shipped units and real systemd. Everything else ran in namespaces.

## Finds

| Name | What happens | Runs | Relation to a fix |
|---|---|---|---|
| BZ2 | A drain cuts off an approved payment's answer if one call of `on_input` took two messages. | 6 of 6 | KB6 remains. |
| BZ6 | `gateway-switch` succeeds with a release that resumes nothing, if it is run again after an interruption or the old gateway was down. | 6 of 6, one under real systemd | BC4 remains. |
| BZ8 | A switch that is run again says that nothing has changed, and leaves a release that crashes at its takeover. | 3 of 3 with the stand-in, and the bad release stayed in 3 of 4 guests | BC4 remains. |
| BZ1 | At its limit on open files, a Stream program is killed by the watchdog every 2 s. | 2 of 2 guests | FR13's fix brought it. |
| BZ3 | A needed package is removed if the socket is not the default, or Python is a copy. | 4 of 4 guests | FR8 remains. |
| BZ7 | The shipped unit never starts a Stream program whose workers are child processes. | 2 of 2 guests | FR13 remains. |
| BZ4 | After the daemon's restart, `verify` passes a frozen, idle gateway. | 3 of 3 | 0.5.0 has it too. |
| BZ5 | With one terminal off, a second short restart fires `HoldfastSessionsHeld`. | 3 of 3 | 0.5.0 fires even at the first. |

Every control passed.

## What held

- **The upgrade and the way back.** Four random walks made 195 changes under load among this release and 0.5.0, for both daemon and gateway. They used stops, kills and standbys. Two had table losses, and one also had takeovers and restores of the directory from a backup. The programs were the reference gateway, the Redis example, and switches with an upstream on handlers and on steps. All of about 750,000 replies were exact, no session was reset, and no payment reached the issuer twice or was left as a row.
- **Backups across releases and reboots.** Eleven sequences of the two releases each ended in a simulated reboot, and each ran three times. The true store was always admitted with its 24 records. A backup of both copies was always refused, and one of the directory alone was always repaired from the mirror.
- **Drains.** Four drains of 200 busy terminals went through 0, 10, 12 and 14 kills, hand-overs, table losses and restarts of the daemon. Every terminal got a FIN, no dial was accepted, and two requests crossed the FIN. In a fifth, the count never fell too low during table losses, a resize, a flushed ruleset or the gateway's absence.
- **Alerts.** With a real Prometheus, held sessions raised theirs across a restart of the daemon and a table loss. So did expired holds, and a gateway that was frozen across the daemon's restart. Restarts of the daemon, a resize, a table loss and three deaths of workers beside a standby raised nothing. Each of those deaths counted as one restart.
- **The packages.** With the default socket, the reference gateway's package refused to go while it ran, while it was stopped, after a reinstallation and while the daemon was stopped. An unused Python package could go. Reinstalling all packages kept 20 sessions.
- **`gateway-switch`.** A switch that was not interrupted took back each of three bad releases. One that was run again took back a release whose `on_resume` throws.

## Runs that gave no verdict

- Two earlier drains had 300 threads checking replies of 300 kB, with both releases of the gateway. One ran out of time, and in the other 35 requests went unanswered although their FIN was read over 0.1 s later. The test's own threads were probably starved. Lighter loads on this release did not repeat it.
- Three guests repeated BZ8's trigger. Their later rounds gave the same message in 5 of 5, but the test then read stale replies, so only first rounds are counted. One of them ran out of time in its third round.

## Leads

- A C++ gateway of 0.5.0 cannot start on the new library, for want of `HOLDFAST_CXX_0.5`. The changelog says to rebuild, but the manual does not say that `gateway-switch` then cannot take a bad release back.
- By reading, a prompt answer to a heartbeat just after a restart clears a drain's inherited wait if the store has no due rows, although an upstream's answer is due.
- By reading, a switch that is interrupted before its hand-over leaves the new release standing by, unwatched, and the next crash may give it the stores.
- By reading, `gateway-switch` ends without going back if `holdfast hold` fails because the daemon is restarting.
- 0.5.0 ignores the file `half-made`, so after a rollback a whole copy may keep that mark until the next upgrade.
- A Python program on steps whose SIGTERM handler calls `stop()` got an exception from a `take()` that was under way, in four stops. Nothing was lost.
- The RPM scripts, the Java package's refusal, TLS in a drain, and a downgrade of the packages themselves were not tried.
