# M5. Every abandoned handshake got its SYN-ACK again at each restart

Status: fixed

An independent test of the latest fixes, by a model that had not written them, found it. The fix of
[W9](W9-final-ack-lost-in-an-outage.md) had lost the limit of 63 s on a handshake's age, which is back.

`Handshakes.ALostOwnerRevivesNoneThatTheKernelWouldHaveForgotten` in `tests/daemon/handshakes_test.cpp`
tests the limit.
