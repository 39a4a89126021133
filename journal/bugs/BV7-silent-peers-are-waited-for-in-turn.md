# BV7. After a crash, the silent terminals of one address are waited for in turn

Status: fixed

**Found by** the first whole run of `tests/finds`, at ef6499bb, in which the script of [BJ4](BJ4-silent-dials-wait-in-turn.md) failed again.

**How it showed.** Terminals behind one address dial in an outage, send a request and go dead. A new connection from that address waited 4.2 s behind one of them, 10.7 s behind three and 30.0 s behind twelve.

**Cause.** BJ4's cure covers connections that are still unread when the newcomer's survey is made. Here all had been read by then, and none was yet committed, so the survey could probe none.
After that only the first in the queue was looked at, and a peer's 3 s begin with its first probe. My first guess was that the peers were never given up. A trace showed each being given up, 3.3 s after the one before.

**Fix.** While a queue stands still behind a peer, its address is surveyed again every half second, which probes all of its peers. The script then took 4.5 and 4.6 s with twelve.
Looking past the first at every step would need no timer, but would multiply the calls in each recovery of a large address, so it was not built.

**Tests.** `Turns.ThePeersBehindASilentOneAreAskedWhileItIsWaitedFor`, which failed without the fix, and `silent_dials_wait_in_turn.py`.

**Cost.** Two surveys a second for an address that waits for a peer, which is for 30 s at most.
