# CO3. The pacer's probes reset idle terminals behind a NAT

Status: fixed

**Found by** an independent test of the filter and the pacer at 0.5.0, by a model that had not written the product.

**How it showed.** In an outage, the pacer probes idle terminals, and a NAT that has forgotten them answers with resets.
An outage of 10 s cost 313 to 335 of 500 idle sessions, while 40 others were busy. Release 0.4.0 lost none.

**Cause.** The pacer's survey samples idle sessions, and draws a new sample whenever the last has been reset.

**Fix.** Each entry notes when its peer was last heard. The survey samples only peers heard in the last 20 s, and the filter refuses to probe any other. The sample now grows during an outage, so a panel is kept while it has a quarter of it.

**Tests.** `Queue.APeerThatANatMayHaveForgottenIsNotProbed`. [`core/crash_resets_idle_terminals_behind_nat.py`](../../tests/finds/core/crash_resets_idle_terminals_behind_nat.py) is the finder's script.

**Cost.** Eight bytes in each entry.
