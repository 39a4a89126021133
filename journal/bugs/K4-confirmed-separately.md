# K4. Streams that were confirmed in separate calls could forward a message twice

Status: fixed

The documents of 0.3.0 admitted it, and an independent test of streams reproduced it.
One transaction held a consumed message and its copy for another peer. The receiver was confirmed first, its output left, and the process
died. An older database was then restored, whose row for the sender still passed, and the message was forwarded again.

The library guessed which snapshots share a transaction (those of one thread) and which output is only a reply (that to the stream whose
input was seen last). Each guess could be wrong. It also trusted any call that confirmed several streams, and never held back a FIN.

It now guesses nothing. Newly confirmed output, and its FIN, wait for every other stream's snapshot that the process has outstanding,
unless that snapshot adds only output. `AnyForwarding` and `Forwarding` in `tests/client/forwarding_test.cpp` show each way in.

The cost is latency in a program with several threads: a reply may wait for the transactions that other threads have under way, and one
that stalls holds up the others' output. Streams in different processes that share a transaction remain beyond the library.
