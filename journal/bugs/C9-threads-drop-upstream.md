# C9. In C and Python, a second thread's `process_events()` dropped a recovered upstream connection

Status: fixed

An independent test of streams found it, by a model that had not written them. The predecessor died between dialling and saving, and four
threads polled the successor's owner. In 9 tries of 10 the connection reached none of them, and stayed held.

`holdfast_owner_process_events()` emptied the queue of such connections at each call, for the sake of programs from 0.2.0 that never take
them. It now keeps them until they are taken, as it does accepted sessions. A program that dials upstreams must therefore take them.

`test_an_upstream_session_waits_for_the_thread_that_was_told_of_it` in `tests/python/test_client.py` shows it.
