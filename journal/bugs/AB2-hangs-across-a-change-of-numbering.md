# AB2. Two rare combinations of faults hang a session across a change of numbering

Status: open

**Found by** a reading of [the shift of the peer's numbers](../shifted-numbers.md). An independent test staged a third case, in which the old daemon took over a table that had just been refilled. That one is fixed.

**What is left.**
- A gateway on the library of 0.4.0 runs under this release's daemon. Every hook is removed, and the old daemon is then started. No table is left to refuse it, and the old library cannot tell that its
  sockets are shifted, so they get no input. A restart of the gateway resumes the sessions.
- The table is lost during a handshake, and the daemon's release or `drain` has also changed since the SYN. The handshake does not finish, and the peer is reset when the half-open socket expires.

Neither acknowledges anything.

**Test.** [`left/old_daemon_hangs_an_old_gateway.py`](../../tests/finds/left/old_daemon_hangs_an_old_gateway.py) and [`left/handshake_stalls_across_an_upgrade.py`](../../tests/finds/left/handshake_stalls_across_an_upgrade.py) stage the two cases, and are expected to fail.
