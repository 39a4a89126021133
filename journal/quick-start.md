# From exec to the first splice

**Problem.** At full size, a cold worker had judged its sessions after 122 ms, and the last after 161, where [the limit](recovery-limit.md) allows 23. It computed for most of that time,
and every core was busy, so moving work to another thread could not help.

A profile of one worker with 3,750 sessions had 78 ms before its first `connect`. Page faults took 22 of them, calls to the filter 6, copying logs 5, and dropping cached pages 4.

With the cures of the next table, and the cheaper splices that came with them (27f33c81), nine kills on a quiet host resumed in 205 to 281 ms, against 353 to 389. That build's preflight [had no threads](#what-lost). These phases come before any splice:

| ms for half of the workers, 90% and the last | Before | After |
|---|---|---|
| Worker started | 41 / 49 / 49 | 32 / 38 / 38 |
| Store read | 71 / 91 / 96 | 47 / 57 / 59 |
| Judged | 122 / 153 / 161 | 89 / 111 / 129 |
| CPU until then, µs for each stored session | 20.3 | 13.5 |

## The cures

Each start of the gateway left one cure out, or added one, in turn. Figures are a worker's CPU in ms, as the mean of 48 workers in three faults at full size. The host was crowded,
so the resume times of that run (287 to 653 ms) tell the variants apart no better than chance. No session was lost. [`trials.patch`](experiments/recovery-limit/README.md) has the switches.

| Cure | Phase | Without | With |
|---|---|---|---|
| The logs are mapped, and not copied. | Read | 23.0 | 13.0 |
| A batch is checksummed once, and its released records not at all. | Read | 14.7 | 13.0 |
| Bytes that a later entry drops are not copied. | Read | 12.9 | 13.0 |
| Cached pages are dropped only from the last batch on. | Rewrite | 5.3 | 4.0 |
| Sessions are judged 128 at a time. | Judge | 31.2 | 28.1 |
| A standby compares only the mirror's last batch. | Mirror, with a standby | 3.6 | 0.1 |

The variants that should not touch a phase differ in it by up to 1.3 ms, so only the first, the fifth and the last are sure gains. The third gained nothing on the main job. It stays because it bounds a
rebuild's copying by what the session still holds.

The supervisor read every store's heads five times before its first fork, and now does so twice. That was not timed by itself, and neither was this: the last step of the waiting sessions' splices was
filled up to 256 with idle ones, which held their replies back by 128 splices on average, or about 8 ms.

**Mapping.** A reader maps a log only once it has the lease. Each range is brought in with `MADV_POPULATE_READ`, so a bad block is an error and no signal, and the store then goes to the ordinary
recovery, which tells a bad block from a failing disk. A page can still vanish, if a successor fences the reader and shortens the file. The mapping then becomes zeros, and all that was read is
thrown away, since bytes may have changed after their checksum. The logs are unmapped before any pages are dropped, because the kernel keeps those that are mapped.

A cold start had always read through the standby's code, which checks each batch whole in case the writer overwrites it. The simulation of two disks had never opened a store that way, and now does.

**Dropping.** [A failed sync leaves wrong pages in the cache](bugs/P2-rewrite-does-not-reach-the-file.md). The first prototype dropped only the last batch's, and would have been wrong: the same sync
carries the eraser's zeros further on in the file. So the rest of the file goes too, which is why the gain is small. The range begins at a multiple of 2 MiB, or a large folio that straddles it would stay.

**The mirror.** The prototype compared only the last batch at every start. But a cold start is when an operator may have restored or mended files, so it still compares all. A standby carries on from
a writer that had synced both copies a moment before, and the next checkpoint renews both logs, as it would have under that writer. It still checks every batch whole, or a record that was damaged
before a late standby read it would not be mended from the mirror.

## What lost

| Idea | Result |
|---|---|
| No threads in the preflight, since a crash leaves no store that must be read whole | A wrong guess. Even a current store has every header of its newer log read, which was 3,700 of the supervisor's 7,200 system calls on a light load. The threads are back. |
| Finding a version record by a write, since a read fault maps sixteen pages of a sparse file | Judging took 30.6 ms against 28.1. |
| Faulting 13 MB of heap in at the fork | The read and the load fell by 11 ms, but the work only moved ahead of them, and the last worker had judged no sooner. |
| Huge pages for that heap | It saved 9 ms with no outage. But after an outage the read had taken 48 ms in place of 20, and that is the main job. |
| No preflight, since each worker judges its own store | Workers had their leases 15 to 30 ms sooner. But one refused store would no longer stop the others before they act. |

## What stands in the way

| Part | ms at full size | What would remove it |
|---|---|---|
| Exec | 6 to 8 | Fewer shared libraries. Most of it is the dynamic linker. |
| The preflight and sixteen forks | 25 | Workers that are forked first, and map the records, fault their heaps in and read their stores while the preflight runs. Fifteen cores are idle then. They must not take a lease, and their reading must not count as a standby's. |
| Read, mirror and rewrite | 21 | The same. |
| Load and judge | 39, and 22 with a standby | Doing nothing for a session that is not waiting, which needs [the seal](recovery-limit.md#what-was-tried-and-not-built). Faults on the records' pages are 7 ms and the filter's answers 6. The rest is spread over dozens of functions that each miss the cache. |
