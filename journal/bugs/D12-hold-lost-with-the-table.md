# D12. `hold --seconds` was forgotten with the table

Status: fixed

An independent test of the daemon and the host, by a model that had not written them, found that
sessions were reset at `hold_seconds` after a `drop-state`.

The deadline was only in the entry. The daemon now also keeps the operator's deadlines in a file beside
the socket, and applies them after each refill. The version record was not used, because the daemon
cannot write to it safely while an owner may.

`test_an_operators_hold_outlasts_the_table` in `tests/daemon/test_upkeep.py` shows it. The file takes 56
bytes for each session.
