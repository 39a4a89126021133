# KB33. Without SACK, Nagle's rule and lossy uploads wait longer

Status: open

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. That reading did not reproduce it.

**How it shows.** Without SACK, a bare Session that commits only whole messages can hang with a peer that uses Nagle's rule, and lossy uploads take up to twice as long.

**Cause.** The peer's next segment waits for an ACK, which waits for the commit. Without SACK it also repairs losses more slowly.

**To try.** None is known. Committing partial input avoids the hang.

**What is unsound.** With SACK on, every hole waits for a time-out, since the filter sends no blocks.

**Test.** There is none.
