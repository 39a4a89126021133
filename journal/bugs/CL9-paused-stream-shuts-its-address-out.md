# CL9. A paused Stream shuts its address out once its peer resets

Status: partly fixed

**Found by** an independent test of Streams, Python and the examples at 0.5.0, by a model that had not written the product.

**How it shows.** A paused Stream whose peer has reset holds back all new connections from that address.
None of 10 new connections was served in 20 s. After a FIN, all were served at once.

**Cause.** A Stream's pause set its input aside only while its session lasted. So the manual's promise failed after a reset, and before one a reversal could overtake the paused payment.

**Fix.** Paused input is now treated alike before and after the end, and as in the server layer: it keeps its place, because a right answer comes before a quick one. So does input that is behind a long reply or is
hidden after crashes. `set_order_limit()` ends that wait, and `may_overtake()` and `overtaken()` then mark both sides. The finder's program now sets a limit of 1 s.

**What is left.** A program that sets no limit holds the address back for as long as its pause lasts. This host cannot tell a redial from a neighbour, as [AA3](AA3-one-terminal-delays-its-address.md) explains.

**Test.** The Stream's case of `test_paused_input_keeps_its_place` in `tests/order/test_connections.py`, which replaces a test that expected the overtaking, and `test_a_paused_stream_holds_its_address_only_until_the_limit` in `tests/order/test_limit.py`.

**Cost.** A program that pauses a request until a later connection from the same address has spoken now needs the limit.
