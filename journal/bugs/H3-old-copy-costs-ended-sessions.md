# H3. After one start on an old copy, no copy handles the sessions that ended by themselves

Status: partly fixed

**Found by** an independent test of the fixes in the server layer, by a model that had not written them.

**How it showed.** Terminals reset during an outage, or the host rebooted. After a start on an old copy, the real store gave them neither message steps nor closed steps.

**Cause.** The old copy raised [the mark](O2-restore-goes-undetected.md), and only sessions that it had itself reset were rescued.

**Fix.** A stale copy notes the marks that it found. A copy whose last opening began before them, and which reaches them, is the one that was displaced. It gives callbacks for all its ended
sessions and clears the note, so that its twin cannot. Reaching the marks is not enough, since every backup of the old copy would.

**What is left.** An old copy that keeps any stored session, such as an idle one, clears the note. It may give that session's callbacks, and once the version record is freed nothing says
which sessions those were. Then the input of sessions that ended by themselves is kept in `undelivered` rows, with no step. A cure needs a note for each session. Release 0.3.0 does not clear the note.

**Test.** `test_a_session_that_ended_by_itself_survives_starts_on_old_copies` in `tests/server/test_lineage.py`. Its case with an idle session is expected to fail.

**Cost.** Two more places for marks after a restore.
