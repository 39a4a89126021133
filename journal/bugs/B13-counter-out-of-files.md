# B13. The Redis counter exited when it had no descriptor for a new client

Status: fixed

An independent test of the clients and examples found it, by a model that had not written them.
It did not catch the error from `accept()`. It now tries again in each turn, and uses `watch()`, so a stream needs no second descriptor.
`test_clients_past_the_limit_on_files_only_wait` in `tests/examples/test_resp_counter.py` shows it.
