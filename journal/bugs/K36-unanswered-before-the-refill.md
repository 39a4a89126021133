# K36. Nothing answers between a table loss and the rebuild

Status: open

**Found by** the simulation.

**How it shows.** A segment that arrives in those milliseconds is dropped, which costs any peer one backed-off
timeout. A peer with three retries gave up when two table losses took its last two.

**Cause.** Without an entry, no ACK number is safe. Even the segment's own SEQ may lie beyond a hole.

**To try.** Note the flows whose segments were dropped, and shut their windows at the refill.

**Test.** `test_every_retry_is_answered_while_the_table_is_rebuilt` in `tests/known/test_peers.py`, which is
expected to fail.
