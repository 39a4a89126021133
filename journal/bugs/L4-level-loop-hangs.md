# L4. The level-triggered loop of 0.3.0 hung after the fix of K6

Status: partly fixed

An independent test of the fixes found it, by a model that had not written them.
Such a loop stops polling for reading once the input has ended, and polls for writing while `wants_write()`. The descriptor had become an epoll
set, which is never writable, so a terminal that half-closed got 75 kB of a reply of 4 MB.

When `wants_write()` is true after the input's end, the same number now becomes the socket, as it was in 0.3.0. Removing that call would have
given a clear error, but to every such loop, and not to a C binary, which gets it among other flags.
`test_a_loop_that_polls_only_for_writing_after_the_end_of_the_input_is_served` in `tests/python/test_client.py` shows it.

That serves loops on `select()` and `poll()`. A level-triggered epoll loop that registered the descriptor earlier gets `ENOENT` when it changes
the registration then, and must poll only for reading instead. [K6](K6-stray-write.md) is possible again in that one state.
