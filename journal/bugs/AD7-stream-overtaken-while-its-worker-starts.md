# AD7. A Stream's waiting request can be overtaken while its process starts

Status: open

**Found by** [an independent test](../reports/the-engine.md), by a model that had not written the ordering.

**How it shows.** Three processes that use Streams are killed, started, killed again within 0.15 s, and started again. A terminal has waited 0.4 s for the reply on a stored session, so it
closes that and dials again. A process that is already up handles the new connection's request within 1 ms. The first request's process handles it 0.2 s later. That happened twice in 49 such faults
and 79,000 requests. It was not seen with handlers or steps, which met that fault only four times.

**Cause.** It was not traced. The loaded or resumed Stream seems to show for a moment that none of its input waits.

**Test.** None. Run [`overtake.py`](../experiments/chains/README.md) with [`stream_teller.py`](../experiments/clearing/stream_teller.py) and twelve `kill_twice` faults. One run in four showed it.
