# BM8. One terminal that stopped reading shut its address out of a Stream program

Status: fixed

**Found by** an independent test of the fixes to the libraries, by a model that had not written them.

**How it showed.** A program for 0.5.0 took a message only while the Stream had `room()`. One terminal asked for twenty downloads and stopped reading. None of five new connections from its address was answered in 40 s. No release had this.

**Cause.** A Stream's input keeps its place while it waits for room, and by default a new connection waits without limit. So the peer alone decided how long that lasted.

**Fix.** A Stream watches its socket while input waits behind its output (`Deafness`). If the peer answers the window probes and has taken nothing for 30 s, the Stream says so with its debt. New connections of any worker then go ahead,
and both sides are marked. The input has its place again once the peer reads. A peer that has gone silent is still waited for, since that is the one whose terminal may be dialling again.

**Wrong turns.** Resetting the deaf terminal would need no mark, but would let a neighbour's call end a sound session. Giving it more room would let it fill the memory.

**Test.** `tests/python/test_deaf_peers.py`, seen to fail without the fix. The finder's script now holds.

**Cost.** The first new connection still waits up to 30 s. A terminal that leaves its old connection open and unread can have its reversal handled first, with the marks, where 0.5.0 gave none. Such a Stream takes a timer's descriptor while it waits.
