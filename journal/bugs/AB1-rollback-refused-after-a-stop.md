# AB1. The daemon's rollback can be refused although the gateway has stopped

Status: open

**Found by** [an independent test](../reports/cures-of-0.5.0.md), once in an audit, and then in 1 of 17 rollbacks that looked for it.

**How it showed.** A gateway on Streams was killed a few seconds after a table loss, on a lossy link, and the daemon was stopped at once. The daemon of 0.4.0 then exited with
"a value of session.splice.seq_shift does not fit", and did so again 2 s later. It changed nothing. Once this release's daemon had run for a second, all 211 sessions were held, and the old one started.

**Cause.** It has not been traced. Some entry still counted as having a [shifted socket](../shifted-numbers.md), probably one that only a sweep moves on.

**Test.** There is none in the suite. Fifty staged cases did not show it, among them unaccepted, closing, refilled and half-resumed sessions. The audit's trial `back-and-forth` has the same faults.
