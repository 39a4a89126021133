# BB7. A malformed frame and a failed transaction lost a Stream's messages

Status: fixed

**Found by** an independent test of the clients, by a model that had not written them.

**How it showed.** Five acknowledged payments were followed by a malformed frame and a FIN. After a `roll_back()`, neither `message()` nor
`undelivered()` gave them.

**Cause.** As in [CL1](CL1-finished-stream-drops-messages.md), the ending `bad_message` was taken to cast doubt on all input, and the manual's loop
then consumed it as a last fragment.

**Fix.** The messages before the bad frame are still given. `input_ended()` is false while that frame is left, so it and all that follows it stay in
`undelivered()`.

**Test.** `test_a_malformed_frame_and_a_failed_transaction_lose_none` in `tests/python/test_waiting_messages.py`, seen to fail on 0.5.0.

**Cost.** None.
