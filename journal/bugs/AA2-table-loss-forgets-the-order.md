# AA2. A table loss forgets whose input waits, and since when

Status: fixed

**Found by** [an independent test](../reports/admission-mirror-and-order.md), by a model that had not written the ordering.

**How it showed.** One of three workers was stalled for several seconds while 60 terminals gave up and dialled again. The table was then dropped. With steps, 476 requests were
handled after a later connection's request from the same terminal, and with a handler 295. Input that was up to 8 s old had an age of zero.

**Cause.** Only the filter's table knows when each connection opened and when its input came. A rebuilt entry has neither time.

**Fix.** [A new table presumes the worst](../order-of-connections.md#a-lost-table) of each session until its owner speaks. The same trial now has none out of order.

**Test.** `tests/order/test_table_loss.py`.

**Cost.** One more call to the filter for each new connection. After a loss, ages err high, and new connections wait for workers that are down.
