# B1. In Python, an exception just outside a handler counted as a success

Status: fixed

An independent test of the clients and examples found it, by a model that had not written them.
Under `serve()`, a signal handler that raised made the next message be acknowledged and never handled. A `MemoryError` while the message was
copied did the same. If an exception leaves a callback, ctypes prints it and returns an unset value, and a signal's can come before any `try`.

A Python callback now gives its result by a call, `holdfast_set_result()`, and one that has not made it is a failure of the process: the loop
ends, the sessions stay held, and the message comes again. So does a `MemoryError`, or anything that is no `Exception`. Encoding the returned
value would not do, since the unset one is often the last call's.

`tests/python/test_failures.py` shows it, for a framing function too. It costs one more foreign call for each callback.
