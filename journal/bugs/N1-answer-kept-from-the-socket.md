# N1. After a table loss, the answer that reopens the window is kept from the socket

Status: fixed

**Found by** the simulation, once it checked the pace after a table loss.

**How it showed.** A download to a peer whose window had been shut stood still for over a second after a table loss, on a path that lost nothing.

**Cause.** The socket's retransmission waits for the peer's answer to a probe. If that answer also showed the peer to be idle, the filter turned it into a window update, and the socket never saw it. Linux answers
only two probes a second, so the next try was put off too.

**Fix.** Such an answer also goes to a socket that has output outstanding.

**Test.** `simulation.answer_that_reopens_the_window`: 289 of 2,000 seeds fail without the fix.

**Cost.** None.
