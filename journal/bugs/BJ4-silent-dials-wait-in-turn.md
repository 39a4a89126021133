# BJ4. Dials from an outage whose terminals have gone cost their address 3 s each, in turn

Status: fixed

**Found by** an independent test of the order of input and of blame, by a model that had not written them.

**How it shows.** Twelve terminals behind one address dial in an outage of 2 s and send a request. Their flows then go dead, as when they lose power or a firewall forgets them. After the restart, a new connection from that address waited 36 s. Under 0.5.0, or if the flows stay alive, it is answered within 0.1 s.
The manual gives a limit of 3 s, and a round trip for each unread connection. By the code, 32 such dials would cost 96 s.

**Cause.** A connection's 3 s begin with its first probe, and `is_worth_asking()` allows none before its input is committed. It is read only after the one ahead of it has been given up, so the waits add up.

**Script.** `silent_dials_wait_in_turn.py`.

**Fix.** Once one unread connection's peer has been given up, the other unread ones are not waited for. A first cure forgot that at the next survey, and still took 31.6 s. The script now takes 4.3 s.

**Test.** `Openings.OnlyOneSilentPeerOfAnUnreadConnectionIsWaitedFor`.

**Cost.** A live terminal among them can be overtaken. The connections that go ahead are marked.
