# KB6. A drain can end a session that is owed an answer

Status: open

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. That reading did not reproduce it.

**How it shows.** A drain can send its FIN before a second pipelined answer, and a request that crosses the FIN is carried out unanswered.

**Cause.** The drain guesses from the last output that a session is between messages.

**To try.** Let the program mark a session as busy, and leave crossing input unacknowledged.

**Test.** There is none.
