# The witness: refusing a rolled-back store without the table

## The problem

With the table lost and the application dead, a rebuilt session knows only its store and what the
peer says. Four kinds of rolled-back store give the same segments as a sound one
(`docs/standards.md`). The simulation met two of them about 3 times in 100,000 schedules, and counted
them instead of failing. `tests/client/test_witness.py` stages all four on the real kernel: with the
witness's file deleted, each one goes on from the old store. No rule on the wire can close them, so
something outside the store has to remember.

An independent check found a second fault with the same cause. After a table loss, the older of two
tickets for one address pair took the pair if it was presented first.

## The choice

Each owner maps a file of 64-byte slots, and stores one word before each commit or write. The record
is a lower bound, so losing any part of it can only make it say less. It also names the address
pair and the ticket's time, which settles the second fault with no change to the filter.

| Option | Outcome |
|---|---|
| A mapped file for each owner process | Chosen. Nobody else writes to it, so a fenced owner that wakes cannot touch a slot that has gone to another session, and no lock is shared. |
| `pwrite` for each commit | Measured below: 0.3 to 0.6 µs more a commit, and it stalls as the mapping does. |
| A file for each store id, taken over in place | Not built. A frozen or exiting predecessor still has it mapped, so the file for each process would be needed as well. |
| One hash table for the service | Not built. It must be sized for `max_sessions`, and a resume would fault in a page for nearly every session instead of one for each 64. |
| Memory in `/run`, copied out by the daemon | Not built. It never waits for a disk, but an orderly reboot loses whatever is committed after the daemon stops, and it needs a new control message. |
| Replace the marks with it | No. A missing mark means "under 2^30", which holds only because marks are synced first; a missing slot means nothing. And every resume needs the output mark, so every resume would have to read the witness. |
| Reset when the witness says nothing | No. After a power cut it says nothing about the youngest sound sessions. |

The files of dead owners are merged by the daemon, on a thread of its own, because a crash loop
would otherwise leave 16 MB for each round at 250,000 sessions.

## Numbers

`experiments/witness/run`: one process, 100,000 commits a second to random sessions for 8 s, with a
sync each second. The machine had a load of 16 to 33 on 32 cores, and each figure is one run. Times
include two readings of the clock, so compare rows with the tmpfs row. "Busy" is a second writer
that syncs 1 MiB at a time.

| Commit, µs | Mean | p99 | p99.99 | Worst | Over 1 ms, of 800,000 |
|---|---|---|---|---|---|
| tmpfs, 60,000 sessions | 0.95 | 2.5 | 40 | 229 | 0 |
| ext4 without a journal | 1.19 | 3.9 | 71 | 383 | 0 |
| The same, 250,000 sessions | 1.63 | 11.7 | 68 | 371 | 0 |
| The same, 60,000, busy | 0.92 | 3.2 | 52 | 352 | 0 |
| The same, `pwrite`, busy | 1.53 | 4.4 | 51 | 673 | 0 |
| ext4 with a journal, on a loop device | 1.05 | 3.7 | 54 | 390 | 0 |
| The same, busy | 1.00 | 3.4 | 51 | 2,044 | 2 |
| The same, busy, 250,000 | 1.60 | 11.9 | 85 | 3,827 | 4 |
| The same, busy, 60,000, `pwrite` | 1.28 | 3.1 | 100 | 3,822 | 6 |

Taking a slot at a resume costs 0.2 to 0.4 µs a session, page faults included. Reading the whole
witness takes each worker 12 to 20 ms at 60,000 sessions and 49 to 57 ms at 250,000. That happens only
after a table loss, when a rebuilt session has to wait until the table is 2 s old anyway.

Not measured: a disk that has stopped. The first write to a page after a sync needs the file system's
journal, so a commit can then wait as long as the disk does. The filter shuts the peer's window meanwhile.

## Wrong guesses

- My first stall figures had no stalls at all, because this machine's ext4 has no journal.
- I took "the daemon deletes marks once no session can be rebuilt" at its word. Nothing refused a
  late ticket, so a store one lap old passed once its marks had been cleared. A ticket that comes
  more than a hold time after the table was made is now refused.
- A resumed session's slot first started at the output that was left to write. A short write lowers
  the slot again, and the daemon could have dropped the predecessor's higher record in between. It
  now starts at all that can have been sent.
- My first test of the delayed segment used old data. That proves the session, but the new socket
  ignores it and keeps a zero window, so no wrong byte left. A delayed ACK does it.
- With the input half of the witness removed, 100,000 schedules found one wrong offset, although 1%
  of them were aimed at it. I had given those no output, and output is what the checker sees. With
  rare output they find 72. Removing the output half gives 24.

## Found in review

- The daemon read whole files into memory, and the service's user decides their size. 64 names for one
  file of 4 MiB took it from 34 to 264 MiB. It now streams them, and keeps one record for each session, of
  at most twice as many sessions as the table holds. Huge files can still keep its thread busy, and
  other services' files are then left to the kernel's write-back.
- A `Session` that was destroyed without `close()` or `abort()` kept its slot for the life of the process.
  The library cannot tell when such a session ends and does not know the hold time, so the bound is a count.
- `SIGBUS` costs one crash, which is survivable. But a resume writes a slot before it arms, so a disk that
  grants room and then refuses the page would have ended every successor. Each extent is now tried with
  `MADV_POPULATE_WRITE`, which returns an error instead. That was tested with a `posix_fallocate` that
  lies, not on ZFS or a failing device.

## Writers that bypass the library

An application may write the descriptor itself, and must then call `will_write()`. One that forgot
lost the output half of the witness without a sign, which made a duty the only guard against a wrong offset.

| Option | Outcome |
|---|---|
| Once an owner is seen to have sent more than it announced, its slots claim the highest offset | Chosen. It needs no new format, and a program that keeps the rule never trips it. The price falls on one that does not: its sessions are reset when a crash and a table loss coincide, though its store is probably sound. |
| Refuse every session that never announced any output | Not built. A session that only receives looks the same, and so does one that crashed between storing its first reply and writing it. |
| Ask the socket at every commit | Not built. The write comes after the commit, so the last one is always missed, and every session pays a system call. |
| Have the daemon copy the table's offsets each second | Not built. The table's last second is lost with it, and it walks every session all the time. |
| Have the filter drop output that was not announced | Not built. Each announcement would become a call, for every writer. |

The whole owner is distrusted, not the one session, because otherwise each session's first reply
would go unseen. What remains is the time until the first sighting, and a session that is written to and
not otherwise touched after it.

Reading the code for this turned up two faults. `write()` counted only its own bytes, so after announced
raw output it left the witness behind. And a disconnected socket reports a window's worth of output
that nobody wrote, which `end_output()` recorded, so a sound store was refused.

## What is left

`docs/standards.md` lists it. The main part is a power cut that takes the witness's last second,
together with a rollback into that second, together with one of the four cases. A synced witness
would close it, at a second sync before every ACK, and only on a disk that does not share the
store's fate. For the older ticket: the same lost second, if the two tickets come in different
calls, or a wall clock set back between the two handshakes.
