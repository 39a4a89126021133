# Q21. The guard let early ACKs out on a host that had once served plain connections

Status: fixed

**Found by** an independent test of the guards and the later fixes, by a model that had not written them.

**How it showed.** A host with conntrack and a list of `interfaces` had used `canary` once. Under the fault of [D4](D4-acks-escape-by-a-new-uplink.md), with the route moved to an
uncovered interface, a protected session had 3,100 bytes acknowledged and 3,000 committed.

**Cause.** The rules leave no trace on a plain connection's segments for such an interface, so the guard let all segments out by it.

**Fix.** The guard now goes by the socket too. The filter flags the socket of a protected session when it is claimed or adopted, or has input before that, and the daemon flags
those for a splice. Only a socket with no flag may use an uncovered interface.

**Other designs.** The rules could leave a trace in the packet's mark. After a rollback of the daemon to 0.3.0 they would not, and the guard would then drop all plain connections.

**Test.** `test_sessions_are_guarded_on_an_interface_that_plain_connections_may_use` in `tests/qemu/test_exit_guard.py`. It failed without the fix.

**Cost.** A socket lookup and about 100 bytes for each session. Input that comes with the handshake's last ACK finds no socket to flag, which D4 lists.
