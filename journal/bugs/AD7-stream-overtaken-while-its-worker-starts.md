# AD7. A Stream's waiting request can be overtaken while its process starts

Status: partly fixed

**Found by** [an independent test](../reports/the-engine.md), by a model that had not written the ordering.

**How it shows.** Three processes that use Streams are killed, started, killed again within 0.15 s, and started again. A terminal has waited 0.4 s for the reply on a stored session, so it
closes that and dials again. A process that is already up handles the new connection's request within 1 ms. The first request's process handles it 0.2 s later. That happened twice in 49 such faults
and 79,000 requests. It was not seen with handlers or steps, which met that fault only four times.

**Cause.** A paced recovery gives a terminal its reply while its window is still zero. Its next request then waits in its own buffer, where no survey sees it, and its next connection has an open window. Once pacing began at 32 sessions,
that happened 59 times in 15 such faults. It is not peculiar to Streams. A Stream whose input was staggered after a crash also counted as set aside.

**Fix.** A session that waits for its reopening, or had it within the last tick, holds back the connections that have opened since its resume. The same 15 faults then had one case.

**What is left.** Such a request had not reached this host when the later connection opened. It is still overtaken if it arrives between that opening and the survey, or later than a tick after the reopening. Dating it back to the resume would close the first, but would overstate its age.

**Test.** `tests/order/presumed_wait_test.cpp`. For the rest, run [`overtake.py`](../experiments/chains/README.md) with [`stream_teller.py`](../experiments/clearing/stream_teller.py) and `kill_twice` faults.

**Cost.** In a paced recovery, a new connection waits for the reopening of its address's sessions.

**Attempt.** [A cure](../experiments/peers-backlog/README.md) lets the peer's TCP show that its backlog has arrived. With it the script held in one run, but it breaks a test of unclaimed connections, so it is not in the product.
