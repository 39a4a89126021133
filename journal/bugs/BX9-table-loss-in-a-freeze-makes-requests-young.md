# BX9. A request that comes after a table loss under a frozen gateway has an age of almost zero

Status: fixed

**Found by** an independent test of the core, by a model that had not written it.

**Kind and promise.** A wrong answer after two faults at once. The manual says that an age counts from when the input reached this host, that outages count, and that after a table loss it may be too high. It advises refusing late requests by their age.
It is not KB9, since the request is alone and reaches the host at once. AH2 has the same trigger, but is known only as a wait.

**How it shows.** A program on steps refuses payments that are over 5 s old. It is stopped, the table is lost, and ten idle terminals pay. It goes on 7 s later. All ten payments were carried out 13 s after they had reached the host, and the lowest age was 0.2 to 0.3 s (3 of 3 runs).
A request that came before the table loss had an age of 0.0 s after 6.4 s, when the frozen program was then killed (1 run). A random load had 285 such ages in one run with a takeover, and single ones where a resize had dropped the request.

**Control.** All ten are refused with true ages if the table is kept, if it is lost after the payments, or if the program is killed in place of being stopped (1 run each).

**Release 0.5.0.** It does the same (1 run).

**Cause.** By reading, and not traced. The refilled entry sees the request, but the adopted socket never gets that copy, so the terminal sends it again on its backed-off timer. `Line::date_read()` dates a read by the session's last empty poll or by the filter's answer, whichever is later, and so counts from that retransmission.

**Script.** `table_loss_in_a_freeze_makes_requests_young.py`.

**Fix.** When a socket is adopted, the entry notes how far the input goes that only it has seen, and when that began to come. A read of those bytes gets that date, as in [KB9](KB9-age-errs-both-ways.md).

**What it does not cover.** Streams, and input that no table has seen. Both belong to KB9.

**Test.** Only the script covers the adoption. The lowest age was 0.4 s before the fix, and 13.2 s of 13.2 s after it.
