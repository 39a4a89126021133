# Idle sessions go on shelves

## The problem

To erase dead data within 8 s, a store [writes its two logs in turn](store-erasure.md), and each turn began with an image of every session: 248 bytes, in each copy, every 2 s.
One busy terminal keeps the logs turning, so a session that never spoke cost 245 to 295 bytes a second, and a million cost 300 MB/s. The drill's `idle-writes.toml` showed it.
The limit is zero, and the target was 5.

Three things must stay. Dead data is erased within 8 s, the mirror gets every byte, and a start gets no slower.

The hard case is the session that wakes. Its old image has its old state, which is now dead, and lies among its neighbours' images.

## Options

The first four were judged by arithmetic, and not built.

| Design | Bytes a second while idle | A wake costs | Verdict |
|---|---|---|---|
| Turn the logs less often | 248 × 2 s / the turn | Nothing | Erasure would take minutes. |
| Put each image in a piece, and name each in every log | 24, for an id and a place | One block of zeros | Five times the target. |
| Leave idle images in place at the head of each log, and rewrite only the batch's header | About 1 | One block in each log | It needs no new format, but an encrypted entry is bound to its batch's number. A store with a key would gain nothing. |
| Pack images into one piece, under one checksum | 7 with 16 images, and 2 with 64 | Writing and erasing the whole piece, 8 or 32 KB | With a heartbeat every 5 minutes, a third of the larger pieces change in each turn. A flipped bit costs them all. |
| **A piece for each image, an index for 256 of them, and a bit for each in the log** | 2 | One block of zeros | Chosen |

The chosen [shelf](../docs/store-format.md#shelves) consists of ordinary pieces. So the code that mends one copy from the other, reads the disk back every hour, or makes a copy again needed no change.

- **Recovery needs no order between a shelf and the log.** A session goes on a shelf only if the current log has no entry for it, and a shelf never changes. So any entry for that id is later, and wins.
  A damaged entry wins too, by the list of previous ids, or an old image would come back.
- **Each shelf is named twice.** One batch has the names of all shelves, so its loss would have cost every idle session, where it used to cost 500. The second name is half of the remaining cost.
- **Each image has a random number.** The index outlives an erased image, and a CRC of known bytes and a card number gives away 32 bits of that number.
- **Rows stay in the logs.** A lost session is reset, but a lost row may be a payment. A large table is in [pages](row-pages.md) already.
- **A checkpoint no longer looks at idle sessions at all.** So whatever changed one and left the writing to the next checkpoint must now say so. The lists of sent messages did that.

## When to shelve

Erasing one image makes the disk write a block of 4 KiB, which is 16 images. These are bytes a second for each session, in both copies, counted in whole blocks.
`experiments/idle-sessions/run WORK writes` gives them, for 15,000 sessions that speak at random with that mean gap.

| Logs of rest before a shelf | Never | 30 min | 5 min | 100 s | 30 s | 10 s |
|---|---|---|---|---|---|---|
| No shelves | 273 | 273 | 273 | 275 | 280 | 293 |
| 1 | 2.2 | 10 | 46 | 110 | 281 | 465 |
| 16 | 2.2 | 14 | 67 | 155 | 281 | 293 |
| **1, but 16 after a rest shorter than that** | 2.2 | 10 | 47 | 121 | 280 | 306 |
| 1, but 32 after a rest shorter than that | 2.2 | 10 | 53 | 145 | 281 | 294 |

So a terminal that speaks every half minute gains nothing, and none loses more than 5%. The drill counts the bytes of each write, and not blocks, so it flatters a wake.

My first version cost 377 in the column of 30 s, a third more than with no shelves. Joining two thin shelves erases many short ranges, and the eraser sent each to the disk by itself, so a block was written several times.
It now starts the writing of `pieces` once for each pass.

## At full size

One run of each on a quiet 32-core virtual machine, with the drill's scenarios in `bench/scenarios`. The figures of 0.6.0 are from an earlier day, and other changes lie between. No session was lost.

| | 0.6.0 | Now | Target |
|---|---|---|---|
| `idle-writes`: bytes a second for each of 240,000 sessions | 245 to 295 | **2.4** | Under 5 |
| [`state-16k`](#a-large-state): p99 of all classes, in ms | 877 | **39.9**, and 13.1 for `card` | 30, **missed** |
| Its MB/s to disk | 927 | 540 | |
| Its resume p99.9, in s | 0.77 | 0.90 | |

The main job's five kills resumed in 250 to 320 ms, on a host that was somewhat noisy, against 237 to 277 shortly before shelves. From a worker's start until its store was rewritten took a median of 30 ms, against 24 on a quiet host.
Those runs cannot tell noise from a slower start, so they should be repeated in turn.

## A start

The CPU time of opening a store of 25,000 idle sessions with a mirror, in ms. Each is the median of nine, from `run WORK starts` on a crowded machine, and there were two such runs.

| | In the logs | On shelves |
|---|---|---|
| Cold | 9.6, 13.4 | 6.5, 9.5 |
| Cold, with a key | 26.7, 27.0 | 26.2, 21.0 |
| Standby | 6.4, 6.2 | 8.7, 8.2 |
| Standby, with a key | 8.5, 9.7 | 8.9, 11.9 |

A shelf takes one read, and its sessions need no place in the replay's hash table. **A standby is about 2 ms slower,** or 0.08 µs of the 11 µs that each session costs it before its first splice.
My guess is the comparison of the two copies' `pieces`, which it does not skip as it does that of the logs.

With a key, a standby at first took 26 ms, since it had decrypted the logs ahead of time and not the shelves. It now decrypts each shelf when that is first named.
It still checks the disk's bytes when it takes over, since it is about to make the mirror equal to them.

The index gives each session's place by its id, so a start that loads only the sessions that wait could read those alone. That is not built.

## Going back to 0.6.0

Release 0.6.0 would miss every session on a shelf, so it must refuse the store. A new format in `identity` would have had to be lowered again at just the right moment, and combined with those for pages and workers.
Each batch of a log that may name shelves has format 4 instead, which 0.6.0 looks for at the head of both logs. The mark thus goes when the last such log is erased.

A rollback must stay possible, so the erasure after an orderly stop takes the shelves down. That costs what its checkpoint always did, and it gives way to a successor as before.
A store with fewer than 512 idle sessions gets no shelves. It spends at most 130 KB a second on them.

## The simulation

`tests/store/simulation.cpp` runs the real store on files, with and without a mirror, a key and a standby. It kills it at any system call or in the middle of a write, and in a power failure gives each unsynced sector
its old or its new bytes. It also damages a file, changes the key and stops in order. Every commit must come back, no damaged store may give a wrong session, and no dead secret may stay.
It found no bug in the design, in 334 seeds of the final code. It catches the eleven bugs of `planted_bugs.cmake`.

One of those, which ignores a damaged change of a shelved session, took up to 130 s to catch, since random damage seldom hits that entry. Half of the damage now aims at it.

## A large state

With 16 KB of state for each session, the main job's p99 was 877 ms. A first state goes to a piece, and the first request changes 8 bytes of it. The next image then dropped the piece,
wrote the other 16 KB again, and zeroed the old ones. That is 64 KB for each session with a mirror, all within the same few seconds.

[The first design](store-erasure.md#two-designs) held that zeroing 8 bytes in place would break the piece's checksum. But the checksum is in the image, and the bytes are in memory. So the next image now names the live stretches of a clear piece where they lie,
with new checksums, and only the dead bytes are erased. The format is the same. An encrypted piece has one tag, and is still written again, once. Pieces of 4 KiB would cut that to a third, but cost a start four reads for one.

I have not measured what keeps the p99 above 30 ms. The first states are still 2 GB for both copies, written as the sessions open, and the first erasure in each is still a block.

## What the main job writes

Its 465 MB/s are 232 for each copy. Of those, 194 are payload, 9 are entries and headers, about 13 were images, and the rest is the padding of each batch to a block.
Shelves can save only the images of the idle half. So little is needless but the second copy, and that is the default's promise: a volume that cannot take twice the payload needs `mirror` on another.

A disk that falls behind makes batches longer, whatever its speed. So a copy whose batches have each taken 50 ms for 5 s now says so in the log, with the rate that it gets.
The time is taken in the thread that writes, so a loop that is short of CPU does not blame the disk.
