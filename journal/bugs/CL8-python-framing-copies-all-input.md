# CL8. One upload stalls every Stream of a Python program that frames by a function

Status: open

**Found by** an independent test of Streams, Python and the examples at 0.5.0, by a model that had not written the product.

**How it shows.** One large upload of small messages stalls every Stream of a Python program whose framing is a function.
During 6 MB of 40-byte messages, another terminal waited over 30 s, against 0.1 s with `Framing.length()`.

**Cause.** By reading, `Framing.find_in` copies all unconsumed input for each message.

**To try.** Give the function a short prefix, and double it while the function finds no message.

**Test.** [`clients/python_framing_function_stalls_streams.py`](../../tests/finds/clients/python_framing_function_stalls_streams.py) shows it, and is expected to fail.
