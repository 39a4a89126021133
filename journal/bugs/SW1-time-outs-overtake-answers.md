# SW1. Time-outs overtook answers when the step threads stalled

Status: fixed

**Found by** a model that built a payment switch on 0.4.0.

**How it showed.** Three stalls of 10 s, with a time-out of 3 s, reversed 277 payments that had been answered within 0.5 s.

**Cause.** A due row waited for an upstream's queued steps for 5 s at most, and not at all for one that had left that queue.

**Fix.** [One rule](../input-horizon.md) for every deadline, with no limit for an upstream's input. The same trial now reverses none.

**Test.** `tests/order/test_deadlines.py`.

**Cost.** An upstream's step that never commits stops all of its store's time-outs.
