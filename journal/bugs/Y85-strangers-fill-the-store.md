# Y85. Any peer whose lines made a handler throw could fill the store for good

Status: fixed

**Found by** an independent test of the fixes in the Netty channel, by a model that had not written them.

**How it showed.** A misdirected client connected 6,000 times in 12 s and uploaded junk. The store grew from 2 to 141 MiB, and memory after a restart from 79 to 292 MiB. No release had it.

**Cause.** The fix of [U81](U81-exception-drops-acknowledged.md) kept as rows all that was behind a message that threw.

**Fix.** Nothing is kept if a terminal's first message throws, since the program has then never accepted anything from it. An upstream's messages are always kept.

**Test.** `tests/java/test_netty_resets.py`: `test_a_stranger_whose_first_message_throws_leaves_nothing_in_the_store`. U81's test showed those rows being kept before this fix.

**Cost.** U81 remains for a real terminal's first message. A peer that has had one message accepted can still leave rows with each connection, until the program takes them.
