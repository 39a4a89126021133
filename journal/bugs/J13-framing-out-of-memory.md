# J13. A full Java heap reset sessions under `Framing.function()`

Status: fixed

**Found by** an independent test of Java and TLS, by a model that had not written the code.

**How it showed.** 5 or 6 of 10 sessions that sent while the heap was full were reset, although the function never threw.

**Cause.** The JNI layer took any pending exception for bad input, even an `OutOfMemoryError` from its own buffers.

**Fix.** An `Error` is reported as the process's failure, which ends serving with the sessions held. An exception, a
`StackOverflowError` and an `AssertionError` can depend on the bytes, and count as a handler's exception does. In a Netty
pipeline, an `OutOfMemoryError` undoes the step and resets nobody.

**Tests.** `tests/java/test_netty_life.py`: `test_a_full_heap_in_a_framing_function_ends_serving_and_no_session`.

**Cost.** A moment's shortage in a framing function ends the process's serving.
