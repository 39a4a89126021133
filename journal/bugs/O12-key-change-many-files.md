# O12. A change of key takes 0.25 s for each records file

Status: fixed

**Found by** an independent test of the operator's procedures, by a model that had not written them.

**How it showed.** With 43 KB of records waiting after 130 s, the old key was needed for 16 s.

**Cause.** One file was rewritten in each step, and a trickle makes one every 2 s.

**Fix.** A step joins up to 1,024 files, or 8 MiB, into one. The count is bounded because the event loop reads them.

**Test.** `Work.AChangeOfKeyJoinsSmallFiles`.

**Cost.** None.
