# BJ6. A sender that keeps its writes apart has its backlog ended at once

Status: open

**Found by** an independent test of the order of input and of blame, by a model that had not written them.

**How it shows.** This is EN15's case, with a Linux issuer that writes each answer with `MSG_EOR`. After a crash, about 1,650 of 2,000 payments that it had approved in time were declined. None was without that flag. Release 0.5.0 does no better.

**Cause.** Each answer stays a short segment with PSH, even in a backlog, and two of those end it. The journal calls that sign a strong hint, but the manual promises a wait "until the peer's TCP shows that none is left", and names no such exception. The flag is rare, and no other stack was tried as an issuer.

**Script.** `records_end_a_backlog.py`.

**To try.** Short segments are all that a busy link shows. After a stall, the filter could keep its ACK back for one round trip, and see whether the sender fills its window.
