# CL8. One upload stalls every Stream of a Python program that frames by a function

Status: fixed

**Found by** an independent test of Streams, Python and the examples at 0.5.0, by a model that had not written the product.

**How it showed.** One large upload of small messages stalls every Stream of a Python program whose framing is a function.
Its script had another terminal wait over 30 s during 6 MB of 40-byte messages.

**Cause.** All unconsumed input was copied for each message. Handlers and steps did the same.

**Fix.** The function is shown the first KiB, and then four times as much, until it finds a message that ends within what it sees. Any other verdict is taken only on the whole input.

**The script was wrong too.** It looked for its request in `body`, which with a function includes the header, so no program could have passed it. It now skips the header, and then shows no stall in 0.5.0 either. So the wait of 30 s was the script's own, and only the copying was real.

**Test.** `test_a_short_message_costs_no_copy_of_the_input_behind_it` and `test_no_verdict_depends_on_where_the_input_was_cut` in `tests/python/test_framing_functions.py`.

**Cost.** The function runs more than once for a message of over 1 KiB.
