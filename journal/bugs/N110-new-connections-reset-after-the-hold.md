# N110. New connections are reset just after a hold ends, or a store is put back

Status: open

**Found by** the whole audit, with seed 298511 at cca8890.

**How it showed.** In the trial `late`, the table was lost in an outage that outlasted the hold time of 15 s. Then 217 terminals dialled within 0.2 s, about half a second before the gateway was back. Their handshakes completed, and they were reset.
The checker counts 218 such resets in that trial. In `sealed`, three new connections were reset too, two of them as `stale_store`. In `stale-switch`, one SYN was refused when the checker expected an open port.
In the six resets that the audit printed, no input had been committed and no reply had been read. The checker found no early ACK.

**Cause.** By reading, the resets in `late` are `EndedOutages` at work. When the stored sessions' hold expires and nothing listens, the daemon also resets the connections that the filter has accepted in that outage, however young, so that their terminals can fail over.
[The manual](../../docs/hosts.md#balancers) says so, but the audit gives each connection a hold time of its own. A gateway that returns a second later would have served them. The findings in `sealed` and `stale-switch` have not been traced.

**To try.** Give each such connection its own 20 s. Its terminal would then fail over that much later, when the gateway is gone for good.

**Test.** [`left/end_of_hold_resets_a_young_connection.py`](../../tests/finds/left/end_of_hold_resets_a_young_connection.py) shows the resets of `late`, and is expected to fail. A connection was reset at an age of under 5 s, with a hold time of 10 s. The untraced findings after a restore have no test.
