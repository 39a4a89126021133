# KB37. A drain never closes a terminal with frequent unanswered heartbeats

Status: open

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. That reading did not reproduce it.

**How it shows.** A drain never closes a terminal that sends frequent unanswered heartbeats, and short stalls of Stream programs can go unreported.

**Cause.** The drain takes input with no later output for a request that is still open.

**To try.** Let the program say whether a session is busy, as for KB6.

**Test.** There is none.
