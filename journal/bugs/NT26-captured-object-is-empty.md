# NT26. What `channelActive` has captured is empty after a restart

Status: open

**Found by** an independent test of the Netty channel at 0.5.0, by a model that had not written the product.

**How it shows.** In Netty, a listener that captured a kept object in `channelActive` sees an empty one after a restart.
After a kill, five batches of 300 were settled as 0, with no warning.

**Cause.** By reading, the replay makes a new object, and loading then puts the stored one into the field alone.

**To try.** Load into the new object, or check what listeners and timers capture.

**What is unsound.** Refusing such a replay would stop correct programs, and only after their first crash.

**Test.** [`netty/captured_object_is_empty_after_restart.py`](../../tests/finds/netty/captured_object_is_empty_after_restart.py) shows it, and is expected to fail.
