# D10. `reset --state held --rate N` reset sessions that were live again

Status: fixed

An independent test of the daemon and the host, by a model that had not written them, found it, when the
gateway returned during the command.

The command chose its sessions once. The filter now tests the state under the entry's lock, for `held`
and for `live`. The daemon ends the version record of such a reset after the call and not before it, or
a session that was spared would be lost at its next resume.

`test_a_slow_reset_of_held_sessions_spares_those_that_are_live_again` in `tests/daemon/test_commands.py`
shows it. If both the daemon and the table are lost between that call and the write, the session is
refilled, and its peer's RST ends it.
