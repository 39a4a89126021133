# G8. A blocked log reader stopped a Netty gateway

Status: partly fixed

**Found by** an independent test of permissions and limits, by a model that had not written the code.

**How it showed.** With a full pipe as its standard error, one terminal's over-long line stopped all the others until the pipe was
read.

**Cause.** The channel logged on the event loop, and Java's default logger blocks. A framing function's exception was printed on
the library's own thread.

**Fix.** Both give their warnings to a queue of 256, which a thread of its own writes. What does not fit is counted, and the count
is logged. Closing `Steps` waits up to a second for the queue.

**Wrong turns.** A pool with one idle thread outlived `Steps.close()`, which the binding's test of leaked threads found.

**A second way.** Netty itself logged the exception of a task, or of a listener outside any step, on the event loop. The channel's executors and promises now catch those, and give them to the same queue.

**What remains.** The application's logging, a `LoggingHandler`, and Netty's warning for a `ChannelInitializer` that throws still go through the program's own logger, as they do on any transport. Replacing that logger would change the whole process's log. `initializers_warning_waits_for_the_log.py` is the expected failure.

**Tests.** `tests/java/test_netty_life.py`: `test_a_log_that_nobody_reads_stops_no_session`. Its last two requests show the second way, and were seen to fail without that fix.

**Cost.** A kill can lose the last warnings.
