# GR7. A spare line feed kept a terminal from being drained

Status: fixed

**Found by** a trial of public reports of faults in the field, by a model that had not written the code.

**How it showed.** Terminals ended each message with FS CR LF, where the framing needs FS CR. `holdfast drain` closed 0 of 200 idle ones, and failed after 60 s (3 runs).

**Cause.** A session was between messages only if its input was empty, however old that input was.

**Fix.** A rest that is only CR, LF or both is no message. Any other part of one is awaited until it has stood still for 30 s, as an answer is. The rule has moved from the drainer to `Slot::is_between_messages`, where the engine's tests reach it.

**Rejected.** The 30 s alone would never close a terminal that pays every 10 s. An option for filler in each framing would leave the default broken.

**Tests.** `Drains.*` in `tests/engine/flow_test.cpp`.

**Cost.** A message whose first segment has only such a byte can be cut off from its answer, like any request that crosses the FIN. It is still handled, and the answer is listed.
