# BQ1. With a Python framing function, the manual's loop dropped a suspect's messages

Status: fixed

**Found by** an independent test of the clients and connectors, by a model that had not written them.

**How it showed.** After twelve deaths, a start hid two terminals' input for a moment. In a loop that polled without sleeping, 7 of 98 terminals had an ACK and an orderly close for a payment that was never handled.

**Cause.** Such a framing takes two calls, one for the input and one for its verdict. If the input came to light between them, the verdict on nothing passed for one on the messages, which then looked like a last fragment.

**Fix.** `holdfast_stream_message_of_size()` does not look again if its caller was shown nothing. That covers C as well.

**Test.** `test_a_verdict_on_input_that_was_hidden_does_not_make_a_fragment_of_it` in `tests/python/test_convicts.py`, seen to fail without the fix.

**Cost.** None.
