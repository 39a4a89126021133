# Y85. Any peer whose lines made a handler throw could fill the store for good

Status: open

**Found by** an independent test of the fixes in the Netty channel, by a model that had not written them.

**How it showed.** A misdirected client connected 6,000 times in 12 s and uploaded junk. The store grew from 2 to 141 MiB, and memory after a restart from 79 to 292 MiB. No release had it.

**Cause.** The fix of [U81](U81-exception-drops-acknowledged.md) kept as rows all that was behind a message that threw.

**The fix that was taken back.** A terminal's first message was dropped if it threw, and so were those behind it while 4 MiB of such rows waited. But they had been acknowledged, and nothing tells a stranger's junk from
a real terminal's payment that met a bug. Losing that is worse than using room, so all are kept.

**How to avoid it.** A handler that takes the exception and closes the channel has dealt with the message, and leaves no row.

**To try.** Leave a terminal's first message unacknowledged until its step has committed. It could then be dropped with no loss.

**Test.** `test_a_first_message_that_throws_is_kept_with_all_that_follows_it` in `tests/java/test_netty_resets.py` shows the rows. No test expects a failure, since keeping them is the rule.
