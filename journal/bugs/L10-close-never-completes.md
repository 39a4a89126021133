# L10. Closing an unreachable terminal does not bring `channelInactive`

Status: open

**Found by** an independent test of the fixes in the clients, by a model that had not written them.

**How it shows.** A handler closes a silent terminal whose link is cut. `channelInactive` had not run after 100 s, where 0.3.0 runs it
at once. A sign-on that is freed there stays taken meanwhile.

**Cause.** Since the fix of [J2](J2-inactive-twice.md), `channelInactive` runs in the closed step, so that it takes effect once. That
step waits for the ACK of the FIN, or for TCP to give up.

**Why it is open.** Undoing that fix would bring back effects that happen twice, which is worse than one that is late. A short limit
on the close would reset a terminal that is only slow to take its last reply, and would have to last across a restart. It was not tried.
A handler that gives up on a peer can call `abort()` on its step, which ends the connection at once.

**Tests.** `tests/java/test_netty_known.py`: `test_closing_an_unreachable_terminal_brings_its_closed_step`, an expected failure.
