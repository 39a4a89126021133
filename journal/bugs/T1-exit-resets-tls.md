# T1. A process that ended through `exit()` reset its busy TLS sessions

Status: fixed

An independent test of TLS found it, by a model that had not written it.
In 25 restarts, about 10 of 100 sessions were lost, and a C++ program often died of SIGSEGV. SIGKILL lost none.

libcrypto frees its state in an exit handler, while the library's thread still runs. The next record failed, and the session was blamed.

Each use of libcrypto for TLS now passes a gate. An exit handler, which is registered after libcrypto's and so runs before it, closes the gate
and waits for the calls under way. A thread that comes later waits a second, by when the process is usually gone, and then ends its loop with
every session held. A failure to encrypt, which no peer can cause, does the same. `OPENSSL_INIT_NO_ATEXIT` was not used, since it does nothing
if the program initialized libcrypto first.

`test_sessions_outlast_a_process_that_is_slow_to_exit` in `tests/tls/test_endings.py` shows it. The cost is two atomic operations for each call.
