# KB4. A payment that is paused or set aside loses its place

Status: fixed

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. An independent test then reproduced it.

**How it shows.** A payment that is paused or set aside, as in a database outage, can run after its reversal.
After an outage of 40 s, two or three of 20 did. After a release that crashed on payments, all five did.

**Cause.** Such input holds nobody back, by choice, to shorten AA3.

**Fix.** [The rule for waiting input](../waiting-input.md) keeps the place of input that is paused or set aside. If `order_limit` ends the wait, both sides are marked.

**What was tried or rejected.** No delay cures both this and [AA3](AA3-one-terminal-delays-its-address.md), since the host cannot tell a redial from a neighbour behind the same NAT.

**Test.** `test_a_step_that_is_set_aside_keeps_its_place` and `test_paused_input_keeps_its_place` in `tests/order/test_connections.py`.

**Cost.** Without a limit, a message that never succeeds keeps its address's new connections waiting.
