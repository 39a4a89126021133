# AA3. One terminal's waiting input keeps its whole address from connecting

Status: partly fixed

**Found by** [an independent test](../reports/admission-mirror-and-order.md), by a model that had not written the ordering.

**How it showed.** A new connection's input waits for the earlier input of its address, which many terminals may share. That wait had no end in three cases:

- With 600 terminals behind one address, each redial waited for the one before it. After an outage of 11 s, the gateway handled 220 requests a second in place of 1,700,
  and had not caught up 30 s later. Release 0.4.0 caught up in 3 s, with 1,230 requests out of order.
- One message whose step was always rolled back kept a new connection waiting for all of the 45 s that the test watched.
- So did the input of a store that never came back, for two hold times, or for one after `holdfast reset`.

**Fix.** A long queue [goes to the workers in runs](../order-of-connections.md#a-crowd-behind-one-address), and the first case recovers in 3 to 18 s, in strict order. A step is set aside after 30 s of roll-backs, and the second case
was answered after 28 s. The third now ends with the hold, or at once after the operator's reset.

**What is left.** Input whose step is merely slow still holds its address's new connections back without limit. The input of a lost
store whose peer has reset does so for a hold time. An address whose terminals dial faster than their first requests can be handled, one at a time, does not catch up.

**Test.** `test_a_crowd_from_one_address_is_handled_in_order` in `tests/order/test_connections.py`. There is no expected failure, since what is left follows from [the rule](../../docs/server.md#late-requests).
