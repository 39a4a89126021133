# BX4. After a kill in a stall of the disk, a time-out runs 1 s after its request has left, with no mark

Status: partly fixed

**Found by** an independent test of the core, by a model that had not written it.

**Kind and promise.** A wrong answer after two faults at once. The manual says that a deadline that was set in a stall of the disk counts from the stall's end, because only then does the request leave, and makes no exception.
The account of V34 mentions this remainder, but that bug counts as fixed, and neither the manual nor the known issues have it.

**How it shows.** A switch on steps forwards five payments with a time-out of 5 s, to an issuer that answers in 2 s. The sync of that batch stalls for 6 s. The program is killed just before the stall's end, as an operator or a supervisor might do, and is restarted at once.
The requests then leave for the first time. All five were declined 1.0 s later, with no `may_overtake()`, and the issuer approved them a second after that (3 of 3 runs).

**Control.** All five are approved if there is no kill (2 runs), or if the kill comes 0.3 s after the stall's end (1 run).

**Release 0.5.0.** It does the same (1 run).

**Cause.** `Deadlines::batch_is_durable()` moves a deadline only when its own process sees the sync end. The batch that was written has the first deadline, and the successor finds that batch whole. It loads the deadline as overdue, and gives it only the usual second. By reading, a takeover or a failed stop during the stall does the same.

**Script.** `kill_in_a_stall_cuts_a_time_out.py`.

**To try.** Store a deadline's delay until its batch is known to have been released, and let a start count that delay again.

**Since 0.6.0,** the time-out has [the marks that follow a hold-up](../marks-from-history.md), and the script must hold with the default `doubt_seconds`. It still runs too early, also if it is from `put_time_out()`.
