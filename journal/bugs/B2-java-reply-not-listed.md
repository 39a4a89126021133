# B2. Java's `Step.reply()` neither sent nor listed a reply

Status: fixed

**Found by** an independent test of the clients, by a model that had not written the code.

**How it showed.** It returned true for a terminal that had just reset, and the closed step did not list the reply, in 10 of 10.
The other languages list it.

**Cause.** It was written again in Java as `send()` and `commit()`, and ignored `send()`'s false.

**Fix.** It calls `holdfast_step_reply`.

**Tests.** `tests/java/Binding.java`: `aReplyThatComesTooLateIsListed`.

**Cost.** A reply that is refused as too long now rolls its step back, as in C.
