# C4. In Python, a signal during a framing function reset a sound session

Status: fixed

An independent test of streams found it, by a model that had not written them. An application whose SIGTERM handler called `sys.exit()`
was upgraded under load. A third of the upgrades reset a terminal as `bad_message` or `message_too_long`, and the process went on.

`Stream.message()` called the function through ctypes, on the main thread, where signal handlers run. The callback turned every exception
into "no message". If the handler ran before its `try`, ctypes dropped the exception and returned an unset value as the size.

The function now runs in Python, and its result goes to the new `holdfast_stream_message_of_size()`. A handler may also raise an ordinary
exception. The function must depend on the bytes alone, so it is asked again, and the bytes are blamed only if it raises again.

`test_a_signal_during_a_framing_function_is_not_blamed_on_the_peer` in `tests/python/test_client.py` shows it. The cost is a second call for bad input.
