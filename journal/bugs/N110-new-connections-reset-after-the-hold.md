# N110. New connections are reset just after a hold ends, or a store is put back

Status: open

**Found by** the whole audit, with seed 298511 at cca8890.

**How it showed.** In the trial `late`, the table was lost in an outage that outlasted the hold time of 15 s. Then 217 terminals dialled within 0.2 s, about half a second before the gateway was back. Their handshakes completed, and they were reset.
The checker counts 218 such resets in that trial. In `sealed`, three new connections were reset too, two of them as `stale_store`. In `stale-switch`, one SYN was refused when the checker expected an open port.
In the six resets that the audit printed, no input had been committed and no reply had been read. The checker found no early ACK.

**Cause.** It has not been traced. A guess for `late` is that the terminals whose hold had ended dialled again while the port still counted as held, and that closing the port then reset those handshakes.
If so, they should have been refused. The audit with seed 730417 had no such finding, so a later fix may be the cause.

**Test.** There is none in the suite. `tests/audit/run --seed 298511 --trials late` has the same faults, and was not run again.
