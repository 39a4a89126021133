# U3. Two kinds of decoder lost the input that they held

Status: partly fixed

**Found by** an independent test of the Netty channel and the bindings, by a model that had not written them.

**How it showed.** After a restart, 10 of 10 bills of 35 were charged 5. In one case the decoder was the pipeline's last handler. In the other it had
passed a heartbeat on since the items.

**Cause.** A last handler was taken to hold nothing, and any output was taken to end a batch.

**Fix.** A `MessageToMessage` decoder at the end of a pipeline is watched like any other, and its writes count as its output.

**What remains.** A heartbeat that is passed on cannot be told from a batch, as [K11](K11-aggregator.md) argues. A `ByteToMessage` decoder at the end of
a pipeline is still taken for the application. It cannot be marked `@Sharable`, so one that only forwards or stores its input would lose every session
at every restart.

**Tests.** `tests/java/test_netty_races.py`: `test_a_crash_resets_a_session_whose_last_handler_is_a_decoder_that_holds_input`.
`tests/java/test_netty_known.py` has the heartbeat, as an expected failure.

**Cost.** A last decoder that neither answers nor saves a message has its session reset by a restart, unless it is `@Sharable`.
