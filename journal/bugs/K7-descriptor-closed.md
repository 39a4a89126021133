# K7. A descriptor that another thread closed could send a write to another terminal

Status: fixed

The documents of 0.3.0 admitted it, and an independent test of streams reproduced it.
The library checked that the number was still the session's socket, and then used it. Between the two, another thread could close it, and
another terminal's socket could take it.

A `Stream` no longer shows its socket ([K6](K6-stray-write.md)). A bare `Session` whose `fd()` has been asked for now makes the check and the
read or write on a duplicate that lasts for that call. A lasting duplicate would be cheaper, but it would keep the socket open after the
program had closed it, and that mistake would no longer be noticed and logged.

`test_a_write_never_follows_a_number_that_another_thread_has_reused` in `tests/python/test_client.py` shows it. It costs three more system
calls for each read and write of such a session.

At first a process with no free descriptor used the checked number as before, since failing would let anyone who fills the table stop every session.
Each `Owner` now keeps a number for that case, and `dup3()` puts the duplicate there under a lock. A second descriptor fills the number between
uses, because another thread could take it if it were closed. That costs two open files for each `Owner`. A plain `Owner` makes no promises and has none.
`test_a_write_follows_no_reused_number_in_a_process_that_is_out_of_files` in `tests/python/test_failures.py` shows it.
