# J14. A `close()` in the replayed `channelActive` was not dropped

Status: fixed

**Found by** an independent test of Java and TLS, by a model that had not written the code.

**How it showed.** A handler refused a second session of one terminal by a row. After a kill each session met its own row, and the
server closed itself as unfit at every start.

**Cause.** Any close in a replay was taken for a failed `ChannelInitializer`, and Netty had closed the channel by then.

**Fix.** A close in a replay does nothing, now that `close()` only asks the step ([J2](J2-inactive-twice.md)). It counts as a
failure only while an initializer is still in the pipeline, or from `exceptionCaught`.

**Tests.** `tests/java/test_netty_life.py`: `test_a_close_in_a_replay_is_dropped`.

**Cost.** None.
