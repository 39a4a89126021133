# F12. A takeover from a frozen gateway did not resume link-local sessions

Status: fixed

An independent test of the operator's tools, by a model that had not written them, found it. The daemon
could not find the old socket to destroy it, for the reason in [F10](F10-bound-sockets-not-found.md).

`test_a_link_local_session_is_taken_from_a_frozen_owner` in `tests/daemon/test_upkeep.py` shows it.
