# K4. Streams that were confirmed in separate calls could forward a message twice

Status: partly fixed

The documents of 0.3.0 admitted it, and an independent test of streams reproduced it.
One transaction held a consumed message and its copy for another peer. The receiver was confirmed first, its output left, and the process
died. An older database was then restored, whose row for the sender still passed, and the message was forwarded again.

The library guessed which snapshots share a transaction (those of one thread) and which output is only a reply (that to the stream whose
input was seen last). Each guess could be wrong. It also trusted any call that confirmed several streams, and never held back a FIN.

It now guesses nothing. Newly confirmed output, and its FIN, wait for every other stream's snapshot that the process has outstanding,
unless that snapshot adds only output. `AnyForwarding` and `Forwarding` in `tests/client/forwarding_test.cpp` show each way in.

The cost is latency in a program with several threads: a reply may wait for the transactions that other threads have under way, and one
that stalls holds up the others' output. Streams in different processes that share a transaction remain beyond the library.

**An attempt.** [Making output wait for the snapshots of all processes](../experiments/stream-limits/README.md) cured that too. But the wait has to outlast the process that took the snapshot, since its death is what opens the gap.
One worker that died in a save then stopped every reply of the others until its store was back, although they shared no transaction. The library is given the same calls whether or not two snapshots share one, so any rule that waits in one case waits in the other.
A cure needs a new call by which the program names its transaction.

`test_a_restore_repeats_nothing_that_another_process_has_forwarded` in `tests/python/test_open_bugs.py` is expected to fail.
