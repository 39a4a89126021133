# D15. A late daemon that moved the table let the filter reset waiting sessions

Status: fixed

An independent test of the daemon and the host, by a model that had not written them, found it, with a
daemon that came back after the hold time with another size.

The time of the last call, which tells the filter that an application is waiting, was not copied to the
new table. It is now, just before the turn passes.

`test_a_move_does_not_forget_that_a_gateway_is_waiting` in `tests/daemon/test_moves.py` shows it. The
fix costs nothing.
