# Q24. A prolonged hold does not cover an outage of 20 s

Status: fixed

**Found by** an independent test of the fixes, by a model that had not written them.

**How it showed.** A terminal was unreachable for longer than the hold time. The gateway was then away for 19.3 s, and the session was reset.

**Cause.** Each attempt to resume left exactly 20 s, and the attempts had come to be 2 s apart.

**Fix.** Each leaves 5 s more.

**Test.** `Splice.AProlongedHoldOutlastsAnOutageThatBeginsJustBeforeTheNextAttempt` in `tests/protocol`. It was not run without the fix.

**Cost.** Such a hold ends 5 s later.
