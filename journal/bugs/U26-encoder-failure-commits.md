# U26. An encoder's exception still committed, and a queued write was still sent twice

Status: fixed

**Cured by** [the contract](../netty-contract.md). The channel makes every call and promise itself, so it sees the exception of a listener or of any encoder. Its test is `test_an_exception_that_nobody_takes_undoes_its_step` in `tests/java/test_netty_exceptions.py`. What follows is the account from before that, whose code and tests are mostly gone.

**Found by** an independent test of the Netty channel, by a model that had not written it.

**How it showed.** A payment was booked with no reply if an encoder threw an `IOException`, or had been added in `channelActive`. A handler that emptied its queue after a read sent another step's payment, and a kill repeated it.

**Cause.** Every `IOException` was taken for a closed channel. The probes were placed only at registration and before a message, and saw only outbound calls.

**Fix.** An `IOException` is excused only if the channel is closed. The probes are also placed after `channelActive` and after each message's step. The step whose writes are queued flushes them before a read, a user event or a timer reaches that handler.

**What remains.** An encoder is not watched during the step that adds it. Netty's methods that add a handler are final, and tell the channel nothing.

**Failed attempt.** [A patch](../experiments/java/new-encoder-probe.patch) infers an addition from a call of `eventLoop()` under the pipeline's lock, and adds the probe at the next such call. Its test passed for a handler on the event loop.
It failed for one on a `StepExecutorGroup`, where Netty makes no such call, either when it adds the encoder or when the handler writes to it. It also rests on the order of Netty's private calls, so it is not applied.

**Tests.** `tests/java/test_netty_bytes.py`: `test_an_io_exception_of_an_encoder_that_channel_active_added_undoes_the_writers_step` and
`test_a_queued_write_stays_with_its_step_when_a_read_empties_the_queue`, both seen to fail without the fix. `tests/java/test_netty_known.py` has what remains, as an expected failure.

**Cost.** The pipeline is inspected twice for each message.
