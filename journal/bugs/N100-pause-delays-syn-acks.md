# N100. A pause of the daemon put off the repeats of SYN-ACKs for twenty times as long

Status: fixed

**Found by** a search for the mistake of [N61](N61-stalled-sweep-delays-the-next.md) elsewhere.

**How it showed.** The daemon was held up for 1.8 s while it read the table of handshakes. A silent peer whose final ACK was then lost in an outage had no second SYN-ACK in the next 20 s, so
its connection was not held.

**Cause.** The rest after each look at the handshakes is a multiple of that look's cost, which was taken from the clock. The rest after a look at the neighbour table had the same fault.

**Fix.** Both use the thread's CPU time. The cache of the metrics page still goes by the clock, because other threads do part of its work. A pause there only leaves the page stale.

**Test.** `test_a_pause_in_the_daemon_does_not_put_off_the_repeat_of_a_syn_ack` in `tests/daemon/test_upkeep.py`, which failed without the fix. The neighbours' part has no test.

**Cost.** On a host that is short of processors, those looks no longer back off.
