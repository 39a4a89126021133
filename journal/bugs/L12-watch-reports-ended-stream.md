# L12. `watch()` reported a stream that had been freed

Status: fixed

An independent test of the fixes found it, by a model that had not written them.
The library relied on closing the socket to take it out of the program's epoll set, which does not happen while a forked child has it open.
It now removes the socket and its timer first, except in such a child.
`test_a_freed_stream_leaves_the_users_epoll_set_although_its_socket_lives` in `tests/python/test_client.py` shows it.
