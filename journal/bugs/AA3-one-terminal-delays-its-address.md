# AA3. One terminal's waiting input keeps its whole address from connecting

Status: fixed

**Found by** [an independent test](../reports/admission-mirror-and-order.md), by a model that had not written the ordering.

**How it showed.** A new connection's input waits for the earlier input of its address, which many terminals may share. That wait had no end in three cases:

- With 600 terminals behind one address, each redial waited for the one before it. After an outage of 11 s, the gateway handled 220 requests a second in place of 1,700,
  and had not caught up 30 s later. Release 0.4.0 caught up in 3 s, with 1,230 requests out of order.
- One message whose step was always rolled back kept a new connection waiting for all of the 45 s that the test watched.
- So did the input of a store that never came back, for two hold times, or for one after `holdfast reset`.

**Fix.** A long queue [goes to the workers in runs](../order-of-connections.md#a-crowd-behind-one-address), and the first case recovers in 3 to 18 s, in strict order. The third ends with the hold, or at once after the operator's reset.
For the rest, a service sets [`order_limit`](../waiting-input.md). A connection then goes ahead after that time, and both it and the late input are marked. `holdfast status` names an address that is held back, and `holdfast why` lists the wait.

**What was tried or rejected.** Setting a step aside after 30 s ended the second case, but let reversals overtake their payments in silence ([KB4](KB4-set-aside-payment-loses-its-place.md)).

**Test.** `test_both_are_marked_at_the_limit` and `test_the_operator_sees_an_address_that_is_held_back` in `tests/order/test_limit.py`, and `test_a_crowd_from_one_address_is_handled_in_order` in `tests/order/test_connections.py`. The finder's script now sets the limit.

**Cost.** There is no limit by default, because a right answer comes before a quick one. So a service whose terminals share an address has to set one.
