# The core at ef6499bb: closes, dropped answers and two faults at once

This is an independent test of the filter, the daemon, bare Sessions, handlers and steps, by a model that had not written them. It ran the unchanged programs on five cores of a shared machine, whose load was 30 to 120.
No run showed an early ACK, a wrong or repeated byte, or an event that took effect twice. There are nine finds. Two lose acknowledged input with no fault, five give a wrong answer, and two lose sessions.
The causes come from reading, and none was confirmed by a patch.

## Finds

Each has an account, and a script whose controls pass. None is a regression: 0.5.0 has each too, except that it lacks the list of BX3 altogether. BX1, BX3 and BX8 matter most, since they take plain use or one crash.

| ID | What happens | Faults | Runs |
|---|---|---|---|
| BX1 | `close()` drops the acknowledged start of a message that is on its way, and keeps only its end. | None | 5 of 5 |
| BX2 | A handler's `abort()` after its `close()` drops the input that was acknowledged between them. | None | 3 of 3 |
| BX3 | An answer that a handler's `send()` has dropped is not in `unacknowledged()`, and an upstream's is no row. | None, or a crash | 10 of 10 |
| BX4 | A time-out of 5 s runs 1 s after its request has left, with no mark. | A kill in a stall of the disk | 3 of 3 |
| BX5 | With `drain = true`, a redial's reversal overtakes a protected payment, and neither is marked. | None | 3 of 3 |
| BX6 | The gateway's own quick keep-alives reset live terminals. | A table loss in a freeze | 3 of 3 |
| BX7 | A new link to an upstream is reset. | A hang during the dial | 22 of 33 rounds |
| BX8 | A stored step has `peer_closed()` false although the FIN is at the host, even with `"detect"`. | A crash | 4 of 4 |
| BX9 | A request that has waited 13 s at the host has an age of 0.2 s. | A table loss in a freeze | 3 of 3 |

The open bug BV2 had no test. `table_loss_in_a_stall_lets_a_reversal_pass.py` now shows it with twenty terminals, one process and no delay. Between 3 and 15 reversals passed with no mark in 4 of 4 runs, about a second after the table loss began, and none in 2 controls.
A single payment of 20 kB is enough, and `tests/finds/pairs/order.py` shows it for handlers too. Since only some pass, it looks like a race in the turnstile while the table is replaced. That was not traced.

## What was run

**Pairs of faults** (`tests/finds/pairs/pairs.py`, new). Terminals pipeline, split messages, half-close and reset, and the program closes, aborts, pauses and answers late. It is a handler with or without `on_close`, or runs on steps with one or four messages of a connection out.
The checker compares what each terminal's kernel says was acknowledged and received with rows that the program writes in the same transactions. The faults were kills, stops, freezes, takeovers, standbys, changes of key, table losses, resizes, reloads, flushes, a dead or frozen daemon, a stalled or slow disk, drains, and a cut or lossy link.
Ten runs had 242 faults, 25,079 connections and 175,030 acknowledged messages. Two of them had microsecond timestamps, on the host's route or on the terminals'. Five shorter runs served to mend the checker, and it was refined between the ten too.

- BX1 showed in every run on steps, 13 to 40 times.
- 123 connections were reset before any reply. Of those, 89 met a table loss (K41), and 34 came in runs whose checker did not yet know of drains and slow table losses. Those that were printed had opened just before a drain or within about a second and a half of a table loss.
- Two replies were neither received nor listed. Both terminals had reset in the instant of connecting, when the load could miss an arrival. It did not recur once that gap was closed.
- A few sessions stayed live after their terminals had reset, in runs with a cut or lossy link. Their RSTs were probably lost.

**Order through pairs of faults** (`tests/finds/pairs/order.py`, new). Payments, redials and timely answers are sent between all the phases of two or three overlapping faults, and both marks and the ages are checked. There were 134 episodes with 3,339 such messages.
It showed BX9 and BV2, and no other unmarked overtaking. The first 90 episodes reused their rows' names, which gave false breaches in six, each just after an episode that had left such rows. They also had low ages for an issuer's second write, which is KB9.

**The ledger load.** Twelve runs on fresh seeds had 264 faults, 148,104 sessions, 805,193 requests and 501,150 payments, with up to four faults at once. Eight of them used a copy that records the marks. Two more runs were not judged, because of a mistake in that copy. Seven held, and these five did not:

| Seed | Breaches |
|---|---|
| 880004 | The log named undelivered rows of output after the issuer's resets, and the store still held them. That is the cure of KB2. |
| 880013 | One reversal was unmarked, which the capture shows to be BV2. One age was too low. |
| 880016 | One age was too low, for a request that a resize had dropped. Deadlines were 30 s late and marked, which looks like BW3. |
| 880018 | After a lost route, a kill, a failed copy and a table loss together, 50 deadlines were up to 17 s late and 21 waits lasted up to 10 s. They were not traced. One age was too low. |
| 880020 | Four ages were too low. They were not traced. |

Two runs that held had 151 unmarked reversals ahead of payments that were still in their terminals, all while the link was cut or lossy. The manual does not admit that.

**Earlier testers' loads,** three runs of each.

- The load on bare Sessions had 3,671 sessions and 24 faults, with no early ACK, wrong byte or lost session. Four sessions on lossy links stalled for 8 to 20 s, three of them without timestamps.
- The switch on steps had no problem in 374,519 payments, and the load of endings none in 4,500 connections.
- The operator's load lost no terminal in 97 faults. It failed each time for 29 to 54 version records that were left at the end. Ended records are now kept longer, which probably explains that.
- The load of terminals behind a NAT could not run, since it needs NumPy, which could not be installed.

## What else held

- With microsecond timestamps on the host's route, sessions survived a kill, a table loss and both together. The route's feature was set, but the timestamps were not looked at on the wire.
- After each of 60 restarts beside repeated table losses, `begin()` gave stored connections their states, and could send to them.
- Ages were true or too high after a kill, a freeze, a resize, or a kill with a table loss.

## Leads

- By reading, a stored session that is still unjudged has an empty state for `begin()`, and `send()` to it is false. A step that set that state could then overwrite the true one. No way was found to keep a session unjudged.
- By reading, BX6 also holds for `TCP_USER_TIMEOUT` with output in flight, for a Stream program that is blocked, and for a hook that is lost while the daemon is down. One try with a user time-out held.
- By reading, a close that keeps throwing at `max_memory` loses whole requests that came after `close()`, although the manual says only incomplete input.
- By reading, a second crash within the 3 s of `abandoned = "detect"` ends that wait.
- Nothing was run at full size, through a reboot, with TLS or on another kernel.
