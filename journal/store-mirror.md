# A mirror for each store

## The problem

A store wrote each acknowledged byte once. Checksums and marks could show that bytes were gone, but could not bring them back.
A restore lost the records that the back end had yet to take ([K3](bugs/K3-records-lost-in-a-restore.md)): under load, 186 answered
requests were never booked. A damaged sector lost a row ([K10](bugs/K10-dropped-messages.md)). RAID 1 under the store cures neither,
since it copies a restore faithfully, and without checksums it cannot tell which half is right.

## What to copy

These are three runs of each design, in turn, with the main job's load on an otherwise idle machine of 32 cores. There were 60,000 sessions,
1.55 Gbit/s and 16 workers, and both copies were on one ext4 disk. No run lost a session.
[The script and the patch](experiments/lean-mirror) repeat them.

| The mirror has | Writes, MB/s | CPU, s per Gbit | Latency p99, ms | After the first copy is lost |
|---|---|---|---|---|
| Nothing | 258, 262, 261 | 5.50, 5.41, 5.39 | 33.8, 33.8, 33.3 | Everything is lost. |
| Records and rows | 389, 393, 392 | 5.40, 5.62, 5.44 | 35.3, 35.3, 34.8 | Every session is reset, and its state and unconsumed input are lost. |
| All but output and pieces | 412, 409, 410 | 5.41, 5.58, 5.51 | 35.3, 35.3, 34.8 | Every session with a reply under way is reset. |
| **Every byte** | 481, 491, 485 | 5.38, 5.64, 5.44 | 35.8, 35.3, 35.3 | Nothing is lost. |

The latency includes a round trip of 30 ms. The two lean designs were built only as far as their writes, and cannot recover.

We had guessed that most of a store can be made again. Almost none of it can. Two thirds of the traffic is inbound and becomes records, which
the terminal has been told are safe. A reply cannot be made twice, because it may differ, so leaving output out only trades bytes for resets.
The leanest mirror saves a fifth of the writes and no measurable time. It would need a second format, a second recovery and its own
checkpoints. So the mirror gets the same bytes at the same offsets, and either copy is a whole store.

| Resume p99.9, s | One copy | Two copies |
|---|---|---|
| A kill, six times | 0.19 to 0.22 | 0.21 to 0.28 |
| A kill with a standby | 0.34, 0.11, 0.12 | 0.13, 0.14, 0.16 |
| An upgrade | 0.13, 0.10, 0.14 | 0.12, 0.14, 0.12 |

[A second image in the same batch](experiments/twin-rows) had failed earlier, because a disk loses whole sectors.

## Where it goes

The daemon could have given each service a directory, but card data would then reach a volume that nobody chose. So the library's default is
inside the store's own folder, which cures damage and moves with the store. The shipped units name another place, which cures the rest.

## Which copy counts

A prototype let the copy with the higher sequence number replace the other, file by file. That destroys the true store if an abandoned
history has got further. [`choose_copy()`](../src/store/copy_choice.cpp) therefore prefers a copy that the marks do not refute, and nothing is written until
the chosen one has been admitted.

- **Refuted is not the same as refused.** Our first interface asked whether each copy would be admitted. A store that was moved and has no
  marks would then have lost to its old mirror, whose files had stayed in place.
- **A plain server has no marks.** So each batch says whether it went to two copies. A copy that ends in such a batch has nothing of its own.
  If the copy that is behind ends in any other, and is not seen to be an ancestor, the start is refused. Release 0.4.0 clears that flag, so a rollback needs nothing more.
- **Both copies may be damaged.** A batch names its predecessor by checksum, a summary covers all its parts, and an image has its pieces'
  checksums. So a copy can borrow single entries, records and pieces from a twin of any age or history, and a wrong part cannot pass.
- **Recovering both copies would double the time to resume.** One is recovered, and the live parts of the logs are compared. It is not
  enough that the first recovers cleanly: recovery does not check records, and a standby may have read bytes that were damaged afterwards.
- **Records files may hold a gigabyte.** The reader turns to the twin for a record that it misses, and each writer's thread mends its own files after the opening, at 50 MB/s at most.

## When a copy fails

The store goes on with the other, until [the copy has been made again](bugs/KB11-no-repair-while-serving.md). The marks already refute the failed copy, but reach the daemon's disk only twice a second.
So the server waits for the daemon to save them, at the batch in which the copy failed and at the next change, since the first may have
reached both copies. That is a stall of up to 1 s. At first it gave up after 3 s and served on, because `state_dir` may be on the very disk that has died. That left a power failure free to hide the loss. Now the worker
exits after 20 s with nothing released, and its successor waits in the same way. So if `state_dir` dies together with a copy, the store stops until the daemon has another disk. A disk that is only full
should still take the marks, since they are written in place.

A full disk is waited for if both copies share it, since dropping one would free nothing. A copy on a disk of its own gets 2 s.

At first a server outlived its directory's disk but could not restart, since the lease was there. An independent test found that, by shutting ext4
down under load. The two places now change roles at such a start. That is safe because a server holds both leases.

## What is left

- A directory whose disk stalls without an error stalls the store, as a single disk does. [A mirror that does so](bugs/AA1-hung-mirror-stalls-the-store.md) is given up.
- A failed copy is not erased until its disk takes writes again.
- A new mirror is written before the sessions resume, so the first start after an upgrade takes as long as copying the store.
- Nothing looks for damage between openings, so a piece or a records file that both copies lose in that time is lost, and reported.
