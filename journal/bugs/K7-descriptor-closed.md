# K7. A descriptor that another thread closed could send a write to another terminal

Status: partly fixed

The documents of 0.3.0 admitted it, and an independent test of streams reproduced it.
The library checked that the number was still the session's socket, and then used it. Between the two, another thread could close it, and
another terminal's socket could take it.

A `Stream` no longer shows its socket ([K6](K6-stray-write.md)). A bare `Session` whose `fd()` has been asked for now makes the check and the
read or write on a duplicate that lasts for that call. A lasting duplicate would be cheaper, but it would keep the socket open after the
program had closed it, and that mistake would no longer be noticed and logged.

`test_a_write_never_follows_a_number_that_another_thread_has_reused` in `tests/python/test_client.py` shows it. It costs three more system
calls for each read and write of such a session. If the process has no free descriptor for the duplicate, the call uses the checked number
as before, since failing would let anyone who fills the table stop every session. The race remains in that one case.
`tests/python/test_open_bugs.py` shows that case.
