# TL6. A burst of ClientHellos got the worker killed as hung

Status: fixed

**Found by** an independent test of TLS, by a model that had not written it.

**How it showed.** 3,000 connected terminals sent their hellos together to a worker with an RSA-4096 key. The watchdog killed it, and other sessions
waited for up to 10 s.

**Cause.** A turn was limited by its bytes, so one turn made all the handshakes.

**Fix.** The time that TLS input takes is added up in each turn. After 20 ms, hellos wait for the next turn, in their order. After 200 ms all records
do, which also bounds a flood of KeyUpdates. A handshake that has begun thus finishes ahead of the waiting hellos.

**Rejected.** A count of handshakes for each turn would suit one key and one machine.

**Test.** `test_a_request_does_not_wait_for_a_burst_of_hellos` in `tests/tls/test_floods.py` fails without the budget. Its first form did not, because each
hello was its connection's first input, which is read a turn later than the request in any case.

**Cost.** Two readings of the clock for each read inside TLS.
