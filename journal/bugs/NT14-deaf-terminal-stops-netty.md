# NT14. One terminal that stops reading stops a Netty gateway eleven times

Status: fixed

**Found by** an independent test of the Netty channel at 0.5.0, by a model that had not written the product.

**How it showed.** In Netty, pushes to one terminal that does not read can exhaust the heap at eleven starts in a row.
`isWritable()` was never false, and the session was reset with 256 MiB of output. Its closed step then did not fit a heap of that size.

**Cause.** The binding copied a closed step's whole list of unacknowledged output into the heap.

**Fix.** It copies the first 8 MiB, and each further message when the program asks for it.

**Not done.** `isWritable()` is still always true, and the manual now says so. Water marks would need an event when room returns, without which `ChunkedWriteHandler` would stop in the middle of a step.

**Test.** `test_more_unacknowledged_output_than_the_heap_holds_stops_no_other_session` in `tests/java/test_netty_strains.py`.

**Cost.** Those further messages can be read only while the step is open.
