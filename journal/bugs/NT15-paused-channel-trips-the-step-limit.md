# NT15. With `stepLimit`, a paused channel ends the process

Status: open

**Found by** an independent test of the Netty channel at 0.5.0, by a model that had not written the product.

**How it shows.** In Netty with `stepLimit`, a message that waits behind `setAutoRead(false)` gets the process killed.
No handler was running at the time.

**Cause.** By reading, `Input.receive` keeps that step out, and the limit counts it.

**To try.** Leave the steps of paused connections out of the limit.

**Test.** [`netty/paused_channel_ends_process.py`](../../tests/finds/netty/paused_channel_ends_process.py) shows it, and is expected to fail.
