# H3. After one start on an old copy, no copy handles the sessions that ended by themselves

Status: fixed

**Found by** an independent test of the fixes in the server layer, by a model that had not written them.

**How it showed.** Terminals reset during an outage, or the host rebooted. After a start on an old copy, the real store gave them neither message steps nor closed steps.

**Cause.** The old copy raised [the mark](O2-restore-goes-undetected.md), and only sessions that it had itself reset were rescued.

**Fix.** A stale copy notes the marks that it found. A copy whose last opening began before them, and which reaches them, is the one that was displaced. It gives callbacks for all its ended
sessions and clears the note, so that its twin cannot. Reaching the marks is not enough, since every backup of the old copy would.

**A second fix.** At first an old copy that kept any stored session, such as an idle one, cleared the note, since it may give that session's callbacks. Now it only says so in the note.
When a session ends under such a copy, the copy takes the version out of that session's record, before anything that follows is released. So the displaced copy inherits each ended session whose
record still has its version. The note is cleared after a hold time of serving, or a deliberate restore would keep its place from the next mistake.

**Options that lost.** Counting the kept sessions gives up as soon as one of them ends. Taking the version out of every record at its end needs no note, but then a session whose closed
step was waiting at the crash belongs to nobody.

**A third fix.** A record is freed a hold time after its session's end, at a new connection from the same port, or by a reboot. So a stale copy also marks the time of its latest ticket, and the
displaced copy inherits every ended session with a later one. One whose first version may never have been confirmed is left out, since the old copy may have been offered it as new. A flag in the session says which.

**What was left.** A session whose record has been freed and that is older than the old copy, if that copy kept any session. Nothing outside the old copy then says whether it has closed that
session, and a second closed step could reverse a payment twice. Its input is kept in `undelivered` rows, with no step. Release 0.3.0 keeps neither the note nor the records in this way.

An exact answer takes one bit for each session, outside both copies, that outlasts a reboot and is durable before the closed step runs. The version records cannot be that, because they are never synced. A filter of the
closed sessions' ids in one mark would be full after a dozen, and would forget the last ones in a power failure, which is the unsafe side.

**Cost.** Three more places for marks after a restore. [V7](V7-no-way-back-after-a-restore.md) adds a second note.

**Since [stores are admitted or refused](../admission.md).** An old copy no longer acts, so all of those notes are gone.
`test_a_start_on_an_old_copy_costs_nothing_although_the_records_then_go` in `tests/server/test_lineage.py` is the case that was left.
