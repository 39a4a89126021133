# MI3. Moving the mirror erased the only sound copy of damaged records

Status: fixed

**Found by** an independent test of the mirror, by a model that had not written it.

This file is also the account of MI4, MI8 and MI15.

**How it showed.** With one damaged block in the directory's records file, 18 payments were lost if the inner mirror was given up (MI3), or if the mirror had
been away for ten seconds (MI4). Remaking such a mirror needed room for the backlog twice (MI15). If the damaged records were also in the log, every start was
refused (MI8).

**Cause.** Files were kept or dropped by their names and by the state of the logs. Nothing read the survivor before its duplicate was destroyed. The one
comparison that did read took a file with no readable record for another store's.

**Fix.** The inner mirror is erased only after both copies have been mended from it, and stays if one of them has failed. For a twin that is not in step, the
survey proves from the records' openings how far it shares the chosen history, and keeps those files. Spent files are erased as the repair needs their room.
Overlapping runs are now compared in the survey, before anything is written, and the file that is kept gets the records that it lacks. Another store's file is
recognized by its headers.

**What lost.** Keeping a file because its records have the same openings is unsound, since histories can part inside a file. Comparing only the last record of
two files of one name loses the file if that record is the damaged one. Dropping the check for an unreadable file would let another store's file displace real
records. Writing a merged file anew would move its records, and the scrubber relies on equal offsets in both copies.

A test of the fix found that it also copied a twin's released files back, which could fill the sound disk. Those are now left out.

**What is left.** A twin's file cannot be proved if damage has taken the chosen copy's records from that file's last to the end of its opening, or if it is of
format 1. Its records then come as damaged. `holdfast store verify` counts a record as lost if a file lacks it, even though the next start will take it from the
log.

**Tests.** `Copying.AnInnerMirror*`, `Return.ACopyThatIsFarBehindStillGivesItsRecords`, `Return.AnAbandonedHistoryGivesOnlyTheRecordsFromBeforeTheFork`,
`Return.ARepairNeverNeedsRoomForTwoBacklogs` and `Mixture.OfADamagedFileAndALogLosesNoRecord`. All failed without the fix.

**Cost.** The start that gives up an inner mirror reads the whole backlog first. One that replaces another history's files first erases as many bytes as it
copies.
