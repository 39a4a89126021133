# BK4. A reversal overtakes, with no mark, a payment that a pause has kept in its terminal's buffer

Status: fixed

**Found by** an independent test of the waits for earlier input, by a model that had not written them.

**How it shows.** A handler pauses a terminal, over a round trip of 50 ms. The terminal sends 100 kB of log lines and then a payment, so that 36 kB wait behind our closed window. Two seconds later it closes, dials again and sends a reversal. When the pause ends, the reversal is handled before the payment, and neither has a mark. That was so in 2 of 2 runs, and in one with 300 kB. A due row does the same to an issuer that dials in: with 835 kB of its advices behind our closed window, the time-out ran before the timely answer, and neither had a mark (2 of 2).

**Control.** With 30 kB, which fit into the window, the payment comes first, as it did in one run with no delay on the link. The answer comes first if the issuer is an upstream, and did with 136 kB kept back.

**Cause.** By reading. The new connection waits only for the bytes that had arrived. The filter dates a backlog in the peer only after an outage or a late ACK, and not when the application's pause has closed the window.

**Script.** `pause_hides_a_payment.py` and `paused_issuer.py`.

**Fix.** A backlog also begins when a paused session has less than a segment of room left. After a window reopens, a due row asks that session. Both scripts then held.

**Test.** `Backlogs.APauseThatClosesTheWindowBeginsOne`. Only `paused_issuer.py` covers the row.

**Cost.** A paused upload delays its address's new connections until its buffer has drained.
