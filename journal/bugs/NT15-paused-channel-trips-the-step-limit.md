# NT15. With `stepLimit`, a paused channel ends the process

Status: fixed

**Found by** an independent test of the Netty channel at 0.5.0, by a model that had not written the product.

**How it showed.** In Netty with `stepLimit`, a message that waits behind `setAutoRead(false)` gets the process killed.
No handler was running at the time.

**Cause.** The channel keeps the step of such a message out until it reads again, and the limit counted that time.

**Fix.** The limit leaves out the steps of a paused connection, and starts anew for them at the resume.

**Test.** `test_the_step_limit_does_not_count_a_message_that_waits_in_a_paused_channel` in `tests/java/test_netty_delays.py`.

**Cost.** With a limit, a resume goes through the steps that are out.
