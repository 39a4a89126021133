# KB33. Without SACK, Nagle's rule and lossy uploads wait longer

Status: open

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them.

**How it shows.** Without SACK, a bare Session that commits only whole messages can hang with a peer that uses Nagle's rule, and lossy uploads take up to twice as long. Committing partial input avoids the hang.

**Cause.** The peer's next segment waits for an ACK, which waits for the commit. In a capture, Linux repeats the first four bytes at each time-out, and never sends the other hundred. Without SACK it also repairs losses more slowly.

**Why no filter can cure the hang.** This is an argument, and was not tried. We know of three ways in which a receiver can make Linux set Nagle's rule aside. A tail loss probe needs SACK. The new data of F-RTO needs an ACK that moves, which would cover an uncommitted byte.
A window probe needs an empty flight. Shutting and reopening the window reaches none of them.

**What is unsound.** With SACK on, every hole waits for a time-out, since the filter sends no blocks.

**Test.** `test_a_message_in_two_writes_arrives_before_any_commit` in `tests/known/test_peers.py`, which is expected to fail.
