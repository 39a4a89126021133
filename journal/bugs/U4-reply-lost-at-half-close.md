# U4. A half-close overtook a reply that awaited its turn

Status: fixed

**Found by** an independent test of the Netty channel and the bindings, by a model that had not written them.

**How it showed.** A terminal sent a request and a FIN while another open step had written to it. It got a FIN and no reply, 10 times of 10. The closed
step did list the reply. No release had it.

**Cause.** The reply had committed as a row ([J3](J3-order-of-writes.md)), and the library closed the connection once its messages were committed.

**Fix.** The channel always asks the library for `ENDED` steps. Unless the application has asked for them too, it closes the connection in that step,
and a close takes its turn behind the writes.

**Tests.** `tests/java/test_netty_races.py`: `test_a_half_close_does_not_overtake_a_reply_that_awaits_its_turn`.

The test of [U9](U9-rebuild-stalls-everyone.md) then showed an older fault, which this made common. The pipeline of a connection that had been closed could not be
built again for a closed step that had lost a race, since Netty registers no closed channel. A channel now counts as open while it is built.

**Cost.** One more step for each connection, and the FIN waits for a blocked step that has written.
