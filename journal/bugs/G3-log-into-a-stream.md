# G3. With standard error closed, log lines went into a peer's stream or the store

Status: fixed

An independent test of permissions and limits found it, by a model that had not written the library. A server closed descriptor 2, the
next terminal's socket got that number, and the terminal read a log line ahead of its reply. A server that was started with all three
standard descriptors closed wrote its log over the store's lease, and could not start again.

The kernel gives out the lowest free number, and the log wrote to whatever descriptor 2 was.

Every descriptor of the library is held by a `UniqueFd`, which now moves a close-on-exec descriptor above 2. That also protects them from
what the application or its runtime prints. The log, and the tracebacks of the Python package, are dropped if descriptor 2 is
close-on-exec. That covers the moment before the move, and the application's own files.

That left the microseconds between `accept4()` and the move. A thread that printed without pause reached a terminal within 100 connections. So a standard descriptor that is closed now gets a placeholder, which can be neither read nor
written. That happens when a `Server` or an `Owner` is made, and before each round of accepts. A socket that we make ourselves is moved before it is connected.

A duplicate of standard error, taken at the start, was the other choice. It would not follow a later redirection, and would not protect
against other writers. A placeholder for the time of the accept alone would leave the gap open for another thread's accept.

`tests/python/test_standard_error.py` shows all three cases, and each failed before its fix. The cost is one more system call for each log line, and three for each round of accepts. A program that closes a standard descriptor must
redirect it with `dup2()`, since a later `open()` may no longer get that number.
