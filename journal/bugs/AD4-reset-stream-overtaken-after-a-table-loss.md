# AD4. After a table loss, a reset Stream's input was overtaken

Status: fixed

**Found by** an independent test of the order of connections, by a model that had not written it.

**How it showed.** The table was lost while a program on Streams was stalled. In 35 cases a later connection's request then came before that of a connection which its terminal had reset.

**Cause.** The new table's entry for the reset session showed no input. So the Stream took what it then read for new, and a debt that new holds nobody back. The daemon could also forgive the presumed debt before the socket had been read.

**Fix.** Such an entry counts as hiding input until its owner is done with it, and an owner that still has the socket says so before anything is forgiven.

**Test.** `tests/order/presumed_wait_test.cpp`. Two runs of the trial that found it were then clean.
