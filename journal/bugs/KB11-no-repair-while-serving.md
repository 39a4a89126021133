# KB11. A damaged or failed copy is not remade until a restart

Status: partly fixed

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. That reading did not reproduce it.

**How it shows.** A second fault loses acknowledged data if the first was never mended. Such a loss is reported.

**Cause.** Copies were scrubbed and repaired only when a store was opened.

**Fix for damage.** Each copy's records files are read from the disk every hour, and mended from the twin. They are the only data that is not also in memory.
Its pieces are read back as often, and the next checkpoint writes those that fail anew from memory. That needs no twin, and cannot bring back a piece that has just been erased, as mending in place could.
A quiet store makes a checkpoint at each such round. That is less code than reading its logs, and also finds a disk that has died or a copy that was deleted.

**Fix for a failed copy.** A thread tries it every 10 s. Once its disk works, the thread marks it as half-made and levels it with its twin twice, while the twin serves. A new writer levels it a third time
ahead of one batch. That pass is exact, because the twin then changes nothing but dead bytes and that very batch. The same batch tells both erasers of all that is dead, and the store's own row gets the new files' birth times.

- **Only the next batch removes the mark.** A writer that hangs in its last pass is given up, and may wake when its twin has moved on. It would otherwise call a mixture whole.
- **It overwrites only what is known to be the store's own past:** an empty folder, or a copy whose last batch is of this opening, of the one that this continues, or of the last that both shared, which the file `parted` names.
- **What only the failed copy can read is kept.** Its unreleased records files stay, and so does each piece that is damaged in the twin.
- **A bare mount point is not written to.** The path must still cross into another file system where it did at the opening.

**Options that lost.** Opening the store afresh would reuse the start's judgement, but needs the memory of [a repair](FR2-repair-exceeds-the-memory-rule.md) on top of a serving worker's, and stops the sessions for
as long as the backlog takes to copy. Writing every piece anew from memory needs no copying, but doubles `pieces` on the one disk that is left.

**What is left.** A copy that cannot be shown to be the store's own past waits for a start, and the log says so. One that an earlier process left half-made is such a copy. So does a file system that must be unmounted to be mended, since the server keeps it busy.
Damage can go unseen for an hour. The default mirror shares the store's disk, because the library knows no other.

**Tests.** `Return.RecordsThatAreDamagedWhileTheStoreServesAreMendedInTime`, all of `tests/store/quiet_damage_test.cpp` and `tests/store/remake_test.cpp`, and
`test_a_failed_copy_is_made_again_once_its_disk_is_back_and_then_outlives_the_other` in `tests/server/test_mirror.py`.

Each case of `remake_test.cpp` was seen to fail, or to hang, with the part of the fix that it guards taken out; the one that only guards against false alarms from `/etc/fstab` has no such part.
Three such changes went unnoticed at first: no erasure of released records files, no mark of a half-made copy in the case of a kill, and its removal after the first batch. The cases were made stricter, and now catch them.

**Cost.** Each hour both copies' backlogs and pieces are read from the disk, each at 50 MB/s at most, and a quiet store makes one or two checkpoints. When a copy returns, one batch waits while both copies' logs and pieces are compared. A store has two more descriptors, and each writer wakes once a second.
