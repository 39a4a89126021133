# Q23. A link that takes the address down with it ends the hold

Status: fixed

**Found by** an independent test of the fixes, by a model that had not written them.

**How it showed.** The link went down and lost its addresses, as IPv6 does by itself, and the gateway restarted meanwhile. All idle terminals were reset
when the hold time was over, although no RST could reach them.

**Cause.** The fix of [Z1](Z1-lost-address-prolongs-the-hold.md) prolonged a hold only while the host had the session's address. What matters is whether a RST could leave.

**Fix.** After an attempt that sent no SYN, the filter sends a probe, and notes whether any of its segments reaches an interface. Only if none does is the hold
prolonged. The test for the address is gone.

**Test.** `test_a_link_that_takes_its_addresses_down_with_it_costs_no_session` in `tests/wire/test_unanswered.py`, which failed without the fix.

**Cost.** One probe for each failed attempt. The third attempt is now the first that prolongs the hold, and not the second.
