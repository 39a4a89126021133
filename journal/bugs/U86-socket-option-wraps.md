# U86. Python wrapped a socket option's value

Status: fixed

**Found by** an independent test of the clients, by a model that had not written them.

**How it showed.** `Stream.set_option()` and `ServerOptions.socket_options` took a `TCP_USER_TIMEOUT` of 2^32 + 5, which ctypes cuts to 5.

**Cause.** Only `Session.set_option()` checked the range.

**Fix.** All three share the check, which covers the level and the name too.

**Test.** `test_a_socket_option_that_does_not_fit_is_refused` in `tests/python/test_client.py` failed before.

**Cost.** None.
