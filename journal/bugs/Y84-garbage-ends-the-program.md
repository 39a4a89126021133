# Y84. Garbage kept ending a Python program whose framing function had a wrong name in its error branch

Status: fixed

**Found by** an independent test of the fixes, by a model that had not written them.

**How it showed.** The function raised a class that was not imported, which good input never reached. One `GET /` ended the gateway 26 times in 25 s.

**Cause.** The fix of [U84](U84-framing-mistake-resets-streams.md) took every `NameError` for a mistake that would hit all sessions.

**Fix.** Once that framing has found a message in the process, the bytes are blamed again.

**Test.** `test_garbage_that_meets_a_mistake_in_a_working_framing_function_ends_no_program` in `tests/python/test_client.py` failed before.

**Cost.** Garbage that comes before any good message still ends such a program, until it is reset as any message that keeps doing that.
