# J3. A channel's writes left in the order of commits

Status: fixed

**Found by** an independent test of Java and TLS, by a model that had not written the code.

**How it showed.** Handlers on a `StepExecutorGroup` forwarded to one upstream. With an encoder that numbers messages, over 500 of
800 were out of place, and `JdkZlibEncoder`'s stream could not be inflated.

**Cause.** Each write went to its writer's step, and steps commit in any order.

**Fix.** `Output` keeps each connection's writes in the order of the pipeline. A write whose turn has come goes to its step as
before. One that has another open step's write ahead of it commits as a row, which a begun step takes and sends when its turn
comes. A close is queued in the same way. A successor sends such rows before it takes a step, and the closed step lists those
whose turn never came.

The rows' keys are a zero byte, `holdfast`, a zero byte, a letter for the kind, and then the connection, a number and an index of
8, 8 and 4 bytes, big-endian (`Notes`).

**Wrong turns.** These were reasoned through and not built. Making a commit wait for the steps that wrote earlier deadlocks as
soon as two steps each write twice, or to two upstreams. Breaking such a cycle by age puts the bytes out of order again. Refusing
the second writer fails under plain load. A lock from the first write to the commit would serialize all blocking work.

**What remains.** An encoder's own fields are not set back when a step is undone. See [K11](K11-aggregator.md).

**Tests.** `tests/java/test_netty_bytes.py`: the first four tests, which interleave two steps' writes, commit them in both orders,
and kill the process or reset the upstream while a row waits.

**Cost.** A step that blocks after a write delays later writes to that channel. Each write that waits costs a row and a step.
Writes of two steps to one channel now interleave as they do in Netty itself, so a message must be one write, or be cut up by an
encoder. 0.3.0 would not send the rows, so before a rollback the gateway must be stopped while no step is blocked.
